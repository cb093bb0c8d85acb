package catalog

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
)

const marksHeader = "name,unit,hz,min,max,register,register type,scale,offset,no value\n"

func importRows(sheet string) (*Catalog, []string, error) {
	return ImportWithNotes(nil, strings.NewReader(sheet), strings.NewReader("farm,turbine\n1,1\n"))
}

func TestMarksForNoValueAreToldFromReadings(t *testing.T) {
	single := func(v float32) float64 { return float64(v) }
	tenth := float32(0.1)
	for _, c := range []struct {
		row             string
		marks, readings []float64
	}{
		{"-50,200", []float64{-3276.8, 3276.7, single(32767 * tenth), 6553.5, 327.67, 65535, -9999, -999.9, 1 << 32, -214748364.8}, []float64{120, 210, 3000, 3276.6, 32.767, 65.535, -0.1}},
		{"-50,300", []float64{655.35}, []float64{327.67}},
		{"-100,3500", []float64{6553.5, -3276.8}, []float64{3276.7, 655.35}},
		{",", nil, []float64{-9999, 65535, 0}},
		{"0,100,holding 0,uint16,0.0625,-40", []float64{65535*0.0625 - 40}, []float64{4000}},
		{"0,200,holding 0,int16,0.1,,0xFFFF; 1999", []float64{-0.1, 199.9, 3276.7}, []float64{-0.2, 199.8, 1999}},
		{`,,,,,,"0, -1 or 32.767"`, []float64{0, -1, single(32.767)}, []float64{1e-9, 32.768}},
		{"0,100", []float64{3.4028235e38, -3.402823e38, 4.2949673e9, -2.1474836e9, 9.223372e18, 1.8446744e19}, []float64{3e38, 1<<32 - 2, 1<<31 + 1}},
		{",,holding 0,float32,,,-3.402823e38", []float64{-math.MaxFloat32}, []float64{-3e38}},
		{",,,,,,99999999", []float64{99999999}, []float64{99999998}},
	} {
		cat, _, err := importRows(marksHeader + "oil,°C,1," + c.row + "\n")
		if err != nil {
			t.Fatalf("%s: %v", c.row, err)
		}
		for want, values := range map[bool][]float64{true: c.marks, false: c.readings} {
			for _, v := range values {
				if cat.Kinds[0].IsNoValue(v) != want {
					t.Errorf("%s: %v is a mark: %v", c.row, v, !want)
				}
			}
		}
		if again, err := Import(cat, nil, nil); err != nil || !reflect.DeepEqual(again.Kinds, cat.Kinds) {
			t.Errorf("%s: its own sheets gave %+v, %v", c.row, again, err)
		}
	}
}

func TestADirectionHasTheUsualMarksOutsideItsRange(t *testing.T) {
	cat, _, err := importRows("name,unit,hz,min,max\nwind direction,°,1,0,360\nnacelle direction,°,1,,\n")
	if err != nil {
		t.Fatal(err)
	}
	for v, want := range map[float64][2]bool{655.35: {true, false}, -327.68: {true, false}, -9999: {true, true}, 327.67: {}, 700: {}} {
		if got := [2]bool{cat.Kinds[0].IsNoValue(v), cat.Kinds[1].IsNoValue(v)}; got != want {
			t.Errorf("%v is a mark, with a range and without: %v", v, got)
		}
	}
}

func TestACellThatWouldHaveNoEffectIsRefused(t *testing.T) {
	for row, want := range map[string]string{
		",,0.1":                        "this row has no register",
		",,,-40":                       "this row has no register",
		",,,,0x8000":                   "as it arrives",
		",,,,broken":                   "not a number",
		"holding 0,int16,0.1,,-3276.8": "before the scale",
		"holding 0,int16,,,65535":      "never holds 65535",
		"holding 0,int16,,,0x18000":    "of 16 bits",
		"input 1 bit 2,,,,0xFFFF":      "single bit",
	} {
		if _, _, err := importRows(marksHeader + "oil,°C,1,,," + row + "\n"); !strings.Contains(fmt.Sprint(err), want) || !strings.Contains(fmt.Sprint(err), "line 2") {
			t.Errorf("%s: %v", row, err)
		}
	}
	if _, _, err := importRows(marksHeader + "oil,°C,1,,,,,1,0\n"); err != nil {
		t.Error(err)
	}
}

func TestAnImportListsTheFilledColumnsThatItIgnores(t *testing.T) {
	_, notes, err := ImportWithNotes(nil,
		strings.NewReader("name,unit,hz,register,register type,Faktor,Empty,Slope,\noil,°C,1,holding 0,int16,0.1\npower,kW,1,holding 1,int16,,,2,x\n"),
		strings.NewReader("farm,turbine,Hub height\n1,1,80\n"))
	if err != nil || len(notes) != 2 || !strings.Contains(notes[0], `sensor sheet were ignored: "Faktor", "Slope", column 9.`) || !strings.Contains(notes[1], `layout sheet were ignored: "Hub height".`) {
		t.Errorf("%q, %v", notes, err)
	}
}

func TestTwoMarksWithOnlyACommaBetweenThemAreRefused(t *testing.T) {
	for marks, isRefused := range map[string]bool{"32766,32767": true, "254,255": true, "32766, 32767": false, "-3276,8": false} {
		if _, _, err := importRows(marksHeader + `oil,°C,1,,,,,,,"` + marks + "\"\n"); (err != nil) != isRefused {
			t.Errorf("%s gives %v", marks, err)
		}
	}
}
