#!/usr/bin/env bash
# Builds a release archive: the static binary, the manual, systemd units, alert rules, shell
# completions and the licences of the dependencies. Prints the archive's path.
#
# Usage: [VERSION=1.2.3] [GOARCH=arm64] scripts/dist.sh [OUTPUT_DIRECTORY]
set -euo pipefail

output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

version=${VERSION:-}
if [[ -z $version ]]; then
	version=$(sed -n 's/^## \([0-9][0-9.]*\).*/\1/p' CHANGELOG.md | head -n 1)
	if ! git describe --exact-match --match "v$version" >/dev/null 2>&1; then
		version+=+$(git rev-parse --short HEAD 2>/dev/null || echo source)
	fi
fi
name=pgfanout-$version-$(go env GOOS)-$(go env GOARCH)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name
mkdir -p "$root/completions" "$output_directory"

CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X pgfanout/internal/cli.version=$version" -o "$root/pgfanout" ./cmd/pgfanout
cp -R README.md LICENSE CHANGELOG.md docs deploy "$root/"

# The completions come from a build for this machine, so that the release may be cross-compiled.
CGO_ENABLED=0 GOOS='' GOARCH='' go build -trimpath -o "$staging_directory/native" ./cmd/pgfanout
for shell in bash zsh fish; do
	"$staging_directory/native" completion "$shell" >"$root/completions/pgfanout.$shell"
done

go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/pgfanout | sort -u |
	while read -r module directory; do
		printf '\n===== %s =====\n\n' "$module"
		find "$directory" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' \) -exec cat {} +
	done >"$root/THIRD_PARTY_LICENSES"

tar -C "$staging_directory" --owner=0 --group=0 --sort=name -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
