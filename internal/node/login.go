package node

import (
	"time"

	"driftwood/client"
	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

// SetLogin replaces that of Config.Credential, as a renewal or another login may.
func (n *Node) SetLogin(login member.Login) { n.loop.enter(func(peer.Time) { n.login = login }) }

// describeLogin runs inside loop.enter. It is nil for a member that came by a token or a file.
func (n *Node) describeLogin(now peer.Time) *client.Login {
	if !n.login.Exists() {
		return nil
	}
	described := &client.Login{Name: n.login.Name, Until: n.login.Until, State: client.SignedIn, SignedOut: n.login.SignedOut}
	switch refusal := n.refusal(now); {
	case n.core.Revoked, refusal == link.Revoked:
		described.State = client.LoginRevoked
	case n.login.HasLapsed(time.Now()), refusal == link.DoorEnded:
		described.State = client.LoginLapsed
	case n.login.IsDue(time.Now()):
		described.State = client.LoginDue
	}
	return described
}

// loginTrouble is what a login would mend. If it has lapsed, that is why others refuse the node.
func (n *Node) loginTrouble(now peer.Time) (_ trouble, exists bool) {
	switch login := n.describeLogin(now); {
	case login == nil, login.State == client.SignedIn, login.State == client.LoginRevoked:
		return trouble{}, false
	case n.refusal(now) == link.DoorEnded:
		return trouble{"lapsed", "the key of the server that admitted this machine was stolen, and has been ended: sign in again, on its page or with `driftwood login`"}, true
	case login.State == client.LoginLapsed:
		return trouble{"lapsed", n.login.Advice(time.Now())}, true
	}
	return trouble{"login", n.login.Advice(time.Now())}, true
}

// isOverdue reports whether a renewal has been missed. A certificate that lasts as long as its login needs none.
func (n *Node) isOverdue(expires member.Expiry) bool {
	return n.config.Credential.IsOverdue(expires, time.Now()) && !n.login.HasLapsed(expires.Time())
}
