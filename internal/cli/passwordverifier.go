package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pgfanout/internal/base/verifier"
)

const maxPasswordSize = 1024

func (a *application) newPasswordVerifierCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "password-verifier",
		Short: "Create the password_verifier of a consumer",
		Long: `Read a password from the terminal or from standard input, and print its SCRAM-SHA-256 verifier.

The verifier is the value of password_verifier in a [[consumer]] table. It has the format of
pg_authid.rolpassword, and does not reveal the password. The command needs no configuration file.`,
		Example: "  pgfanout password-verifier\n  pgfanout password-verifier < reports.password",
		Args:    cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			password, err := readPassword(command.InOrStdin(), a.stderr)
			if err != nil {
				return &exitError{code: exitFailure, cause: err}
			}
			text, err := verifier.Create(password)
			a.printf("%s\n", text)
			return err
		},
	}
}

// readPassword removes the end of the line. It does not echo a password from a terminal.
func readPassword(input io.Reader, prompts io.Writer) (string, error) {
	var text []byte
	var err error
	if file, isFile := input.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		_, _ = fmt.Fprint(prompts, "Password: ")
		text, err = term.ReadPassword(int(file.Fd()))
		_, _ = fmt.Fprintln(prompts)
	} else {
		text, err = io.ReadAll(io.LimitReader(input, 2*maxPasswordSize))
	}
	password := strings.TrimSuffix(strings.TrimSuffix(string(text), "\n"), "\r")
	if err == nil && (password == "" || len(password) > maxPasswordSize || strings.ContainsAny(password, "\x00\n")) {
		err = errors.New("expected a password of one line with 1 to 1024 bytes on standard input")
	}
	return password, err
}
