package datum_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
)

// The letters stand for points.
var (
	simpleShapes = []string{
		"POINT (a)", "POINT EMPTY", "LINESTRING (a,b)", "LINESTRING (a,b,c)", "LINESTRING EMPTY", "POLYGON ((a,b,c,a))",
		"POLYGON ((a,b,c,a),(b,c,a,c,b))", "POLYGON EMPTY", "MULTIPOINT ((a),EMPTY)", "MULTILINESTRING ((a,b),EMPTY,(b,c))",
		"MULTIPOLYGON (((a,b,c,a)),EMPTY,((b,c,a,b)))", "GEOMETRYCOLLECTION EMPTY",
		"GEOMETRYCOLLECTION (POINT EMPTY,GEOMETRYCOLLECTION (POINT (a),POLYGON EMPTY))", "LINESTRING (" + strings.Repeat("a,b,", 2000) + "c)",
	}
	geometryOnlyShapes = []string{
		"CIRCULARSTRING (a,b,c)", "CIRCULARSTRING EMPTY", "COMPOUNDCURVE (CIRCULARSTRING (a,b,c),(c,a))", "CURVEPOLYGON ((a,b,c,a))",
		"MULTICURVE ((a,b),CIRCULARSTRING (a,b,c))", "MULTISURFACE (((a,b,c,a)))", "POLYHEDRALSURFACE (((a,b,c,a)))",
		"TRIANGLE ((a,b,c,a))", "TRIANGLE EMPTY", "TIN (((a,b,c,a)),((b,c,a,b)))",
	}
)

// quoteShapes returns a literal for each shape in each combination of dimensions.
func quoteShapes(prefix string, shapes []string) (literals []string) {
	for suffix, extra := range map[string]string{" ": "", " Z ": " 3", " M ": " -4", " ZM ": " 3 4.5"} {
		replacer := strings.NewReplacer(" ", suffix, "a", "0.1 -0"+extra, "b", "1 2"+extra, "c", "-71.06 42.36"+extra)
		for _, shape := range shapes {
			literals = append(literals, "'"+prefix+replacer.Replace(shape)+"'")
		}
	}
	return literals
}

func TestSpatialTypesMatchPostGIS(t *testing.T) {
	t.Parallel()
	o := startOracle(t, pgserver.Options{Version: pgserver.PostGISVersion})
	pgserver.MustExec(t, o.conn, "CREATE EXTENSION postgis")
	for typeName, expressions := range map[string][]string{
		"geometry":  append(quoteShapes("", simpleShapes), quoteShapes("SRID=900913;", append(geometryOnlyShapes, simpleShapes...))...),
		"geography": append(quoteShapes("", simpleShapes), quoteShapes("SRID=4269;", simpleShapes)...),
	} {
		external := fmt.Sprintf("(SELECT ST_MakeLine(ST_Point(sin(n), cos(n)))::%s FROM generate_series(1, 3000) n)", typeName)
		o.createSample(t, typeName, append(expressions, external)...)
		o.checkSample(t, typeName)
		o.createSample(t, typeName+"[]", fmt.Sprintf("ARRAY[NULL, %s]::%s[]", strings.Join(expressions[:5], ", "), typeName))
		o.checkSample(t, typeName+"[]")
	}
	if len(o.formCounts) != 3 {
		t.Errorf("expected plain, compressed and external values, actual counts by form %v", o.formCounts)
	}
}
