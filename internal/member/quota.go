package member

import (
	"fmt"

	"driftwood/internal/ring"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// DefaultQuota sets the quota of all the members that have no MemberQuota.
const DefaultQuota, MemberQuota OrderKind = 28, FirstOfMember + 12

// QuotaOrder is the order, not yet signed, that sets a quota.
func QuotaOrder(q tag.Quota) Order {
	var w wire.Writer
	w.U64(uint64(q.Member))
	w.U32(q.Number)
	w.U64(uint64(q.Share))
	w.U64(uint64(q.Bytes))
	if q.Member == 0 {
		return Order{Kind: DefaultQuota, subject: string(w)}
	}
	return Order{Kind: MemberQuota, subject: string(w)}
}

// Quota is what a DefaultQuota or a MemberQuota sets.
func (o Order) Quota() tag.Quota {
	r := wire.NewReader([]byte(o.subject))
	return tag.Quota{Member: ring.ID(r.U64()), Number: r.U32(), Share: tag.Share(r.U64()), Bytes: int64(r.U64())}
}

func (o Order) describeQuota() string {
	q, whom := o.Quota(), "all"
	if q.Member != 0 {
		whom = q.Member.String()
	}
	if q.Share >= tag.Whole {
		return fmt.Sprintf("quota %d for %s unlimited", q.Number, whom)
	}
	return fmt.Sprintf("quota %d for %s of %d bytes", q.Number, whom, q.Bytes)
}
