package opcua

import (
	"slices"

	"github.com/gopcua/opcua/ua"
)

// dataValue is a ua.DataValue that steps over an array. The library refuses one that is long or has an empty dimension, and all that came with it.
type dataValue ua.DataValue

// anArray stands for any. It is no number.
var anArray = ua.MustVariant([]bool{})

// elementSizes is from OPC 10000-6, section 5.2.2. Zero is for a length, and then that many bytes.
var elementSizes = map[ua.TypeID]int{
	ua.TypeIDBoolean: 1, ua.TypeIDSByte: 1, ua.TypeIDByte: 1, ua.TypeIDInt16: 2, ua.TypeIDUint16: 2, ua.TypeIDInt32: 4, ua.TypeIDUint32: 4, ua.TypeIDFloat: 4,
	ua.TypeIDStatusCode: 4, ua.TypeIDInt64: 8, ua.TypeIDUint64: 8, ua.TypeIDDouble: 8, ua.TypeIDDateTime: 8, ua.TypeIDGUID: 16,
	ua.TypeIDString: 0, ua.TypeIDByteString: 0, ua.TypeIDXMLElement: 0, ua.TypeIDExtensionObject: 0,
}

// Decode implements ua.BinaryDecoder.
func (d *dataValue) Decode(data []byte) (int, error) {
	const typeBits, longestRest = 0x3F, 4 + 2*(8+2)
	in := ua.NewBuffer(data)
	has, variant := in.ReadByte(), in.ReadByte()
	typ := ua.TypeID(variant & typeBits)
	if _, isKnown := elementSizes[typ]; !isKnown || has&ua.DataValueValue == 0 || variant&ua.VariantArrayValues == 0 {
		return (*ua.DataValue)(d).Decode(data)
	}
	if count := ua.NewBuffer(data[in.Pos():]).ReadInt32(); typ == ua.TypeIDString && variant&ua.VariantArrayDimensions == 0 && int(count) <= ua.MaxVariantArrayLength {
		return (*ua.DataValue)(d).Decode(data) // A server lists its namespaces so.
	}
	if skipArray(in, typ); variant&ua.VariantArrayDimensions != 0 {
		skipArray(in, ua.TypeIDInt32)
	}
	if in.Error() != nil {
		return 0, in.Error()
	}
	rest := data[in.Pos():min(in.Pos()+longestRest, len(data))]
	size, err := (*ua.DataValue)(d).Decode(slices.Concat([]byte{has &^ ua.DataValueValue}, rest))
	d.Value = anArray
	return in.Pos() + size - 1, err
}

func skipArray(in *ua.Buffer, of ua.TypeID) {
	count := max(0, int(in.ReadInt32()))
	if size := elementSizes[of]; size > 0 {
		in.ReadN(count * size)
		return
	}
	for ; count > 0 && in.Error() == nil; count-- {
		if of == ua.TypeIDExtensionObject {
			if in.ReadStruct(new(ua.NodeID)); in.ReadByte() == ua.ExtensionObjectEmpty {
				continue
			}
		}
		in.ReadN(max(0, int(in.ReadInt32())))
	}
}
