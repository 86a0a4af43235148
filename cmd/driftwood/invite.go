package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/host"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
)

type inviteCommand struct {
	authorityDir
	Campus string `required:"" placeholder:"NAME" help:"Where the invited machines are."`
	Server string `required:"" placeholder:"HOST:PORT" help:"Where they can reach \"driftwood authority serve\", now and for renewals."`
	// Publisher lets the invited put blobs and name courses; there is no gain to measure. It is off because a token may be passed on, and a publisher
	// can fill the disks. Turn it on for lecturers. journal/bugs/s5-full-indexes-and-endless-hashing.md has what a hostile one can do.
	Publisher bool `help:"Let them publish as well as read."`
	// Store adds the invited to those who keep copies; that gain was not measured. It is off because a keeper is believed about what was put
	// (journal/decisions/rogues.md). Turn it on for lab machines.
	Store      bool          `help:"Let them keep durable copies for the network. Give this only to machines that you trust."`
	Uses       int           `default:"1" placeholder:"N" help:"How many machines may join with it (default ${default})."`
	Expires    time.Duration `default:"168h" placeholder:"TIME" help:"How long the token can be used (default ${default})."`
	Lease      time.Duration `default:"2160h" placeholder:"TIME" help:"The life of a credential. It renews itself after a third of this (default ${default}, which is 90 days)."`
	Membership time.Duration `placeholder:"TIME" help:"Stop renewing this long from now. By default members stay until revoked."`
}

func (inviteCommand) Help() string {
	return `Prints a token for "driftwood join". Whoever has it can join, so send it as you would a password.

Example:

	driftwood authority invite ./authority --campus north --uses 300 --server driftwood.example.edu:7472`
}

func checkServerFlag(flag, server string) error {
	if _, _, err := net.SplitHostPort(server); err != nil {
		return usageError{fmt.Errorf("%s: %q is not HOST:PORT, such as driftwood.example.edu:7472", flag, server)}
	}
	return nil
}

func (c inviteCommand) Run() error {
	if err := checkServerFlag("--server", c.Server); err != nil {
		return err
	}
	issuer, err := authority.OpenToAdmit(c.Dir)
	if err != nil {
		return err
	}
	now := time.Now()
	invitation := authority.Invitation{Campus: c.Campus, MayPublish: c.Publisher, MayStore: c.Store, Uses: c.Uses, RedeemBy: now.Add(c.Expires), Lease: c.Lease}
	if c.Membership != 0 {
		invitation.Until = now.Add(c.Membership)
	}
	secret, err := issuer.Invite(invitation)
	if err != nil {
		return err
	}
	if doors, _ := issuer.Doors(); doors.Latest > 0 && !issuer.IsDoor() {
		fmt.Fprintln(os.Stderr, "This token works only while the root's folder is being served. Invite readers from the door's folder.")
	}
	fmt.Fprintf(os.Stderr, "To withdraw this invitation, delete %s.\n", issuer.InvitationDir(secret))
	_, err = fmt.Println(enrol.Token{Network: issuer.Network(), Secret: secret, Server: c.Server})
	return err
}

type reopenCommand struct {
	authorityDir
	// NotRestored lets the command act; there is no gain to measure. It must be given each time, since after a restore that would bring back
	// spent and withdrawn tokens (journal/decisions/sealed-invitations.md). Give it after a plain reboot, a move of the folder or an upgrade.
	NotRestored bool `required:"" help:"Confirm that the folder has not come from a backup or an image since the open invitations were made."`
}

func (reopenCommand) Help() string {
	return `The authority cannot tell a reboot from a restore, so either puts the open tokens on hold. Renewals and new tokens go on.
After a restore do not reopen: spent and withdrawn tokens would work again. Delete DIR/invitations, and invite anew.

Example:

	driftwood authority reopen ./authority --not-restored`
}

func (c reopenCommand) Run() error {
	issuer, err := authority.OpenToAdmit(c.Dir)
	if err != nil {
		return err
	}
	reopened, err := issuer.Reopen(time.Now())
	if err != nil {
		return err
	}
	for _, dir := range reopened {
		fmt.Println(dir)
	}
	_, err = fmt.Fprintf(os.Stderr, "Invitations that were on hold, and work again: %d.\n", len(reopened))
	return err
}

type serveCommand struct {
	authorityDir
	Listen []string   `default:":7472" placeholder:"IP:PORT" help:"The TCP ports for joining and renewing (default ${default}). Members that cannot reach the one in their token try 443."`
	Join   []addrPort `required:"" placeholder:"IP:PORT" help:"The members that every credential names. Name always-on machines on several campuses."`
	API    string     `type:"pasted" placeholder:"IP:PORT" help:"A node that finds each newcomer a few random members to try first, and that is given any revocation or takedown that it has lost."`
	Token  string     `env:"DRIFTWOOD_TOKEN" type:"pasted" placeholder:"TOKEN" help:"That node's token, if it is on another machine."`
}

func (serveCommand) Help() string {
	return "The network runs on while this is down. Only joining and renewing wait for it.\nServe a door's folder, from \"driftwood authority door\", and the root can stay offline."
}

func (c serveCommand) Run(ctx context.Context) error {
	if len(c.Join) > member.MaxJoin {
		return usageError{fmt.Errorf("--join: name %d members at most", member.MaxJoin)}
	}
	if len(c.Listen) == 0 {
		return usageError{errors.New("--listen: name a port")}
	}
	issuer, err := authority.OpenToAdmit(c.Dir)
	if err != nil {
		return err
	}
	var listeners []net.Listener
	for _, addr := range c.Listen {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%w (stop what has that port, or choose another with --listen)", err)
		}
		defer listener.Close()
		listeners = append(listeners, listener)
	}
	log := host.NewLog(os.Stderr)
	defer log.Close()
	server := enrol.Server{Authority: issuer, Now: time.Now, Log: slog.New(slog.NewTextHandler(log, nil))}
	for _, addr := range c.Join {
		server.Join = append(server.Join, netip.AddrPort(addr))
	}
	serving, ctx := errgroup.WithContext(ctx)
	if c.API != "" {
		flags := apiFlags{API: c.API, Token: c.Token}
		server.Draw = enrol.DrawThrough(flags.client())
		serving.Go(func() error { return keepInContact(ctx, issuer, flags, server.Log) })
	}
	if held, _ := issuer.OnHold(time.Now()); len(held) > 0 {
		server.Log.Warn("open tokens are on hold: after a reboot run `driftwood authority reopen DIR --not-restored`, and after a restore delete DIR/invitations", "count", len(held))
	}
	for _, listener := range listeners {
		server.Log.Info("listening", "network", issuer.Network().String(), "door", issuer.Signer().Number, "addr", listener.Addr())
		serving.Go(func() error { return server.Serve(ctx, listener) })
	}
	return serving.Wait()
}

// contactPeriod is how long a network whose every disk was restored can be without its takedowns.
const contactPeriod = 10 * time.Second

var errDoorEnded = errors.New("this door key has been ended, so no node takes what it signs: serve the folder of a later one")

// keepInContact returns once ctx ends, or the server's key does.
func keepInContact(ctx context.Context, issuer *authority.Authority, flags apiFlags, log *slog.Logger) error {
	room := member.MaxOfKind
	for failing := false; ctx.Err() == nil; _ = pause(ctx, contactPeriod) {
		_, err := contact(ctx, issuer, flags)
		if err == nil && issuer.IsDoor() {
			room, err = learnRevocations(ctx, issuer, flags.client(), room)
		}
		if doors, _ := doorsAt(ctx, issuer, flags.client()); doors.HasEnded(issuer.Signer().Number) {
			return errDoorEnded
		}
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("cannot give the node at --api the orders that it may lack", "err", err)
		}
		failing = err != nil
	}
	return nil
}
