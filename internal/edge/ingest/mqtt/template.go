package mqtt

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A template's member is a metric with the name TEMPLATE/MEMBER. It has its template's time, unless it has its own.

// Field numbers in a Template.
const templateMetric, templateRef, templateIsDefinition = 2, 4, 5

// isDefinition reports whether a metric declares a type of template. Its values are defaults, and no sensor's.
func (m *metric) isDefinition() (is bool) {
	if m.template == nil {
		return false
	}
	_ = eachField(m.template, func(id protowire.Number, number uint64, _ []byte) { // eachMember tells of an error.
		is = is || id == templateIsDefinition && number != 0
	})
	return is
}

// eachMember is eachMetric for a template that has been identified. Each level makes the names longer, so maxName bounds the depth.
func (m *metric) eachMember(visit func(*metric, error)) {
	var member metric
	var last lastProperties
	err := eachField(m.template, func(id protowire.Number, _ uint64, fields []byte) {
		if id != templateMetric {
			return
		}
		err := member.parse(fields, &last)
		if len(member.name) > 0 || !member.hasAlias {
			member.name = slices.Concat(m.name, []byte("/"), member.name)
		}
		member.parent, member.isUnderAlias, member.isByLast = m.declared, m.isUnderAlias || m.hasAlias, m.isByLast
		member.isByAlias = m.isByAlias
		member.millis, member.historical, member.quality = cmp.Or(member.millis, m.millis), member.historical || m.historical, cmp.Or(member.quality, m.quality)
		visit(&member, err)
	})
	if err != nil {
		visit(new(metric), err)
	}
}
