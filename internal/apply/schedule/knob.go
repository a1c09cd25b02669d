package schedule

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
)

var verdictOrdinal atomic.Int64
var variants = func() (result []map[string]int) {
	for _, v := range strings.Split(os.Getenv("K"), "+") {
		m := map[string]int{}
		for _, k := range strings.Split(os.Getenv("B")+"."+v, ".") {
			name := strings.TrimRight(k, "0123456789")
			m[name], _ = strconv.Atoi(k[len(name):])
		}
		result = append(result, m)
	}
	return
}()

func Knob(name string, d int) int {
	if v, ok := variants[int(verdictOrdinal.Load()/160)%len(variants)][name]; ok {
		return v
	}
	return d
}
