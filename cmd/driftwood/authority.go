package main

import (
	"fmt"
	"time"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/node"
)

type authorityCommand struct {
	Init      authorityInitCommand   `cmd:"" help:"Make a network's keys."`
	Found     foundCommand           `cmd:"" help:"Prepare the data folder of the network's very first node. It works once."`
	Issue     authorityIssueCommand  `cmd:"" help:"Write the one file that makes one node a member."`
	Invite    inviteCommand          `cmd:"" help:"Make a token with which people can join."`
	Logins    loginsCommand          `cmd:"" help:"Let the people of a campus join with their university's login."`
	People    peopleCommand          `cmd:"" help:"List those who have signed in, and their machines."`
	Serve     serveCommand           `cmd:"" help:"Redeem tokens and logins, and renew credentials."`
	Door      doorCommand            `cmd:"" help:"Give the server a key that admits only readers, so that the root can stay offline."`
	Replace   replaceCommand         `cmd:"" help:"Give a lecturer's id a new key, after a lost laptop or to pass the courses on."`
	Reopen    reopenCommand          `cmd:"" help:"Let open tokens work again after the authority's machine has rebooted."`
	Revoke    revokeCommand          `cmd:"" help:"Expel a member, or a person."`
	Takedown  takedownCommand        `cmd:"" help:"Erase a blob or a file from every node."`
	Quota     quotaCommand           `cmd:"" help:"Limit how much a publisher may store."`
	Courses   storedCoursesCommand   `cmd:"" help:"List every course that holds space, and what is retired."`
	Retire    authorityRetireCommand `cmd:"" help:"Close a course, or all of a revoked member's."`
	FreeAfter freeAfterCommand       `cmd:"" help:"Stop machines of an earlier version from deleting what is retired."`
	Lost      lostCommand            `cmd:"" help:"Name the blobs that have no copy left, and their courses."`
	WriteOff  writeOffCommand        `cmd:"" help:"Declare that some machines will not come back."`
	Vouch     vouchCommand           `cmd:"" help:"Declare that the machines which have rebooted did so on their own latest disks."`
}

func (authorityCommand) Help() string {
	return `The authority is a folder with a key in it. No node needs it to be running or reachable.

Examples:

	driftwood authority init ./authority
	driftwood authority issue ./authority --campus north --out lab-1.credential
	driftwood authority found ./authority --data /var/lib/driftwood`
}

type authorityDir struct {
	Dir string `arg:"" type:"path" help:"The authority's folder."`
}

type authorityInitCommand struct{ authorityDir }

func (c authorityInitCommand) Run() error {
	issuer, err := authority.Init(c.Dir)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Made the keys of network %s. Keep %s secret: whoever has it can admit members.\n"+
		"Next, prepare the first node's data folder: driftwood authority found %[2]s --data FOLDER\n", issuer.Network(), c.Dir)
	return err
}

type foundCommand struct {
	authorityDir
	Data string `required:"" type:"path" placeholder:"DIR" help:"The first node's data folder: new, or empty."`
	// NotRestored lets a folder found that may be a copy. It is off because a backup from before the founding would found again, and
	// the two networks would deny each other's blobs (journal/bugs/a-second-founder.md). Give it if the network has never been founded.
	NotRestored bool `help:"Confirm that this network has never been founded. It is needed once the authority's folder was copied or its machine has rebooted."`
}

func (foundCommand) Help() string {
	return `The node that next starts from that folder begins the network, and needs the right to store. No node
does so in any other way. Start it within ten minutes, and before this machine reboots. A folder that starts
later, or was moved to another disk, takes no put until "driftwood authority vouch". Never keep a copy of it.`
}

func (c foundCommand) Run() error {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	err = issuer.Found(time.Now(), c.NotRestored, func(founding member.Order) error {
		folder, err := vfs.OS(c.Data)
		if err == nil {
			err = node.Prepare(folder, founding)
		}
		if err != nil {
			return fmt.Errorf("cannot prepare %s: %w", c.Data, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	_, err = fmt.Printf("The node that starts with --data %s founds network %s. Now back up %s.\n", c.Data, issuer.Network(), c.Dir)
	return err
}

type authorityIssueCommand struct {
	authorityDir
	Campus string `required:"" placeholder:"NAME" help:"Where the node is. Nodes prefer to read from their own campus."`
	Out    string `required:"" type:"path" placeholder:"FILE" help:"Where to write the credential. No file is overwritten."`
	// These three limit what a hostile member can do: as a keeper (journal/decisions/rogues.md), or as a publisher
	// (journal/bugs/s5-full-indexes-and-endless-hashing.md). That gain was not measured. They are off
	// because the operator issues by hand mostly for lab machines, which need both rights. Turn one on for any other machine.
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
	if err := keyfile.Vacate(c.Out, issuer.Network()); err != nil {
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
	if err := keyfile.SaveNew(c.Out, credential); err != nil {
		return err
	}
	_, err = fmt.Println(credential.ID)
	return err
}
