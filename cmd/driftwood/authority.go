package main

import (
	"fmt"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
)

type authorityCommand struct {
	Init     authorityInitCommand  `cmd:"" help:"Found a network."`
	Issue    authorityIssueCommand `cmd:"" help:"Write the one file that makes one node a member."`
	Invite   inviteCommand         `cmd:"" help:"Make a token with which people can join."`
	Serve    serveCommand          `cmd:"" help:"Redeem tokens and renew credentials."`
	Revoke   revokeCommand         `cmd:"" help:"Expel a member."`
	Takedown takedownCommand       `cmd:"" help:"Erase a blob from every node."`
	WriteOff writeOffCommand       `cmd:"" help:"Declare that the nodes which are missing will not come back."`
}

func (authorityCommand) Help() string {
	return `The authority is a folder with a key in it. No node needs it to be running or reachable.

Examples:

	driftwood authority init ./authority
	driftwood authority issue ./authority --campus north --out lab-1.credential`
}

type authorityDir struct {
	Dir string `arg:"" type:"path" help:"The authority's folder."`
}

type authorityInitCommand struct{ authorityDir }

func (c authorityInitCommand) Run() error {
	founded, err := authority.Init(c.Dir)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Founded network %s. Back up %s and keep it secret: whoever has it can admit members.\n", founded.Network(), c.Dir)
	return err
}

type authorityIssueCommand struct {
	authorityDir
	Campus    string        `required:"" placeholder:"NAME" help:"Where the node is. Nodes prefer to read from their own campus."`
	Out       string        `required:"" type:"path" placeholder:"FILE" help:"Where to write the credential."`
	NoPublish bool          `help:"Withhold the right to publish."`
	NoStore   bool          `help:"Withhold the right to keep durable copies for the network."`
	Reader    bool          `help:"Withhold both: it may only read."`
	ValidFor  time.Duration `placeholder:"DURATION" help:"End the membership after this long, such as 720h. By default it lasts until revoked."`
}

func (authorityIssueCommand) Help() string {
	return "Prints the node's id. Give each node a credential of its own."
}

func (c authorityIssueCommand) Run() error {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	terms := member.Terms{Campus: c.Campus, MayPublish: !c.Reader && !c.NoPublish, MayStore: !c.Reader && !c.NoStore}
	if c.ValidFor != 0 {
		terms.Expires = member.ExpiryAt(time.Now().Add(c.ValidFor))
	}
	credential, err := issuer.Issue(terms)
	if err != nil {
		return err
	}
	if err := keyfile.Save(c.Out, credential); err != nil {
		return err
	}
	_, err = fmt.Println(credential.ID)
	return err
}
