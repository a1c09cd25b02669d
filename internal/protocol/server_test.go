package protocol

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestReadRequestLimitsElementCount(t *testing.T) {
	for tableCount, expectedCount := range map[int]int{100_000: 100_000, 5_000_000: 0} {
		request := httptest.NewRequest(http.MethodPost, PathStream, strings.NewReader(`{"copy_tables":[`+strings.Repeat("{},", tableCount-1)+"{}]}"))
		request.Header.Set("Content-Type", jsonContentType)
		var decoded StreamRequest
		err := ReadRequest(request, MaxBodySize, &decoded)
		if len(decoded.CopyTables) != expectedCount || (err != nil) != (expectedCount == 0) {
			t.Errorf("request with %d tables: expected %d decoded, actual %d, error %v", tableCount, expectedCount, len(decoded.CopyTables), err)
		}
	}
}
