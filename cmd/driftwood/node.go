package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"

	"driftwood/client"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/follow"
	"driftwood/internal/course/names"
	"driftwood/internal/dev"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/follows"
	"driftwood/internal/gateway/lecturer"
	"driftwood/internal/gateway/lfs"
	"driftwood/internal/gateway/logins"
	"driftwood/internal/gateway/restricted"
	"driftwood/internal/gateway/s3"
	"driftwood/internal/gateway/search"
	"driftwood/internal/gateway/ui"
	"driftwood/internal/gateway/webdav"
	"driftwood/internal/host"
	"driftwood/internal/host/folders"
	"driftwood/internal/member"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/node"
)

type nodeCommand struct {
	nodeSettings
	// JSON tells a script which ports the node took; there is no gain to measure. It is off because the log tells people.
	// Turn it on in a script that gives port 0. See journal/decisions/switches.md.
	JSON bool `help:"Once listening, print the id and addresses as JSON."`

	// These two are turned on by programs that start nodes, such as `driftwood dev`: its page can then kill nodes, and none outlives it.
	// There is no gain to measure. They are off because a real node has no such page, and a service has no standard input. See journal/decisions/switches.md.
	DevControl    *url.URL `hidden:"" env:"DRIFTWOOD_DEV_CONTROL" help:"Where to forward /v1/dev/, for the page of \"driftwood dev\"."`
	ExitWithStdin bool     `hidden:"" help:"Stop when standard input ends, as it does when the parent process dies."`

	// RestartItself is turned on where no service would restart the node. It is off so that a service, or a test, sees a crash as one.
	// See journal/bugs/a-panic-among-the-layers.md.
	RestartItself bool `hidden:"" help:"Start anew within the process after a panic among the protocols."`
}

func (nodeCommand) Help() string {
	return `It runs until it is interrupted, and logs to standard error. Killing it is as safe as stopping it.
A flag that is not given comes from the environment (DRIFTWOOD_STORE_SIZE), or else the config file
(store-size = "20GB").

Examples:

	driftwood node
	driftwood node --credential first.credential --data first --always-on     # after "authority found"
	driftwood node --credential me.credential --data me --join 192.0.2.1:7471,192.0.2.2:7471`
}

func (c nodeCommand) Run(ctx context.Context) error {
	var out io.Writer = os.Stderr
	if c.LogFile != "" {
		out = &host.LogFile{Name: c.LogFile, Spare: os.Stderr}
	}
	log := host.NewLog(out)
	defer log.Close()
	_, _ = log.Write(nil) // which opens the file, for a crash's report
	err := c.run(ctx, log)
	if err != nil && c.LogFile != "" { // a service may have no standard error
		_, _ = fmt.Fprintln(log, "driftwood:", explain(err))
	}
	return err
}

func (c nodeCommand) run(ctx context.Context, log io.Writer) error {
	config, err := c.config(log)
	if err != nil {
		return err
	}
	if isAnothers(c.Data) {
		return fmt.Errorf("%s belongs to another account, which could not read what root writes there: run `systemctl start driftwood`, run the node as that account, or choose another folder with --data", c.Data)
	}
	listener, err := openAPIPorts(netip.AddrPort(c.API), config.Log)
	if err != nil {
		return err
	}
	defer listener.Close()
	site, err := c.openPublicPort()
	if err != nil {
		return err
	}
	defer site.close()
	host.KeepHeapTight()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.ExitWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // a broken pipe has ended too
			stop()
		}()
	}
	var former formerFolder
	running, err := node.Start(config)
	for err == nil {
		if err := c.operate(ctx, running, config, listener, site, &former); err != errMoved && (err != nil || !running.IsCovered()) {
			return errors.Join(err, running.Close())
		}
		if renewed, err := c.config(log); err == nil && renewed.Credential.Key == config.Credential.Key {
			config = renewed
		}
		c.JSON = false // the addresses stay
		running, err = running.Reopen(config)
	}
	return err
}

// isAnothers reports whether this process is root's, and a data folder is that of another account's node.
func isAnothers(data string) bool {
	if data == folders.Default().Data {
		return folders.IsAnothers(data)
	} else if !folders.IsAnothers(filepath.Join(data, vfs.LockFile)) {
		return false
	}
	probe, err := os.MkdirTemp(data, "") // some volumes give every file one owner, whoever makes it
	defer os.Remove(probe)
	return err == nil && !folders.IsAnothers(probe)
}

var errMoved = errors.New("the data folder must be opened again")

// operate runs all that rests on one opening of the data folder. The ports outlast that.
func (c nodeCommand) operate(ctx context.Context, running *node.Node, config node.Config, listener apiPorts, site publicPort, former *formerFolder) error {
	listener, site.listener = listener.lend(ctx), lend(ctx, site.listener)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	token, err := api.LoadToken(c.Data)
	if err != nil {
		return err
	}
	server, courses, keys, err := c.gateways(ctx, running, config, token, former)
	if err != nil {
		config.Log.Error("starting without the followed courses: put that right, and restart the node", "err", err)
	}
	server.PublicURL = site.url()
	stopSite := site.start(ctx, courses, running, config.Log)
	defer stopSite()
	go enrol.KeepRenewed(ctx, c.Credential, config.Credential, running.Doors, config.Log, func(renewed member.Certificate) {
		saved, err := keyfile.Load(c.Credential)
		isSaved := err == nil && saved.Certificate == renewed
		if renewed.ID == config.Credential.ID {
			running.Renew(renewed)
		} else if isSaved { // a door has given it an id that it may certify
			running.AskToReopen()
		}
		if isSaved {
			running.SetLogin(saved.Login())
			keys.Use(saved)
		}
		if isSaved && len(c.Join) == 0 && len(saved.Join) > 0 {
			running.SetJoin(saved.Join)
		}
	})

	status := running.Status()
	config.Log.Info("listening", "id", status.ID, "campus", status.Campus, "addr", status.Addr, "api", listener.Addr(), "start", status.Start)
	if c.JSON {
		if err := printJSON(client.Listening{ID: status.ID, Addr: status.Addr, API: listener.Addr().String()}); err != nil {
			return err
		}
	}
	return c.serve(ctx, running, server, listener)
}

func (c nodeCommand) config(log io.Writer) (node.Config, error) {
	credential, err := keyfile.Load(c.Credential)
	config := node.Config{
		Credential: credential, Version: version(), DataDir: c.Data, MountsFile: c.Credential + ".mounts", RunDir: cmp.Or(c.RunDir, folders.Run()), KernelRoot: "/",
		AlwaysOn: c.isLab(), OpenHours: c.OpenHours.timetable,
		Listen: netip.AddrPort(c.Listen), Advertise: netip.AddrPort(c.Advertise),
		StoreSize: int64(c.StoreSize), CacheSize: int64(c.CacheSize), MustRest: c.manners(), RestartsItself: c.RestartItself, Private: c.Private, Site: c.siteToReadThrough(),
		UploadLimit: int64(c.UploadLimit), DownloadLimit: int64(c.DownloadLimit),
		Log: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: c.LogLevel})),
	}
	if home, err := os.UserHomeDir(); err == nil {
		config.SpareMountsFile = filepath.Join(home, ".local", "state", "driftwood", credential.ID.String()+".mounts")
	}
	for _, addr := range c.Join {
		config.Join = append(config.Join, netip.AddrPort(addr))
	}
	if len(c.Join) == 0 {
		config.Join, config.Sample = credential.Join, credential.Sample
	}
	return config, err
}

// gateways puts together all that the node serves over HTTP, and follows courses until ctx ends.
// An error only means that the courses which were followed before cannot be read.
func (c nodeCommand) gateways(ctx context.Context, running *node.Node, config node.Config, token string, former *formerFolder) (*api.Server, *files.Courses, *restricted.Gateway, error) {
	data, follower := running.Disk(), follow.New()
	reader := follows.Before(running, follower)
	server := api.New(reader, token)
	server.NoteChange = running.NoteChange
	api.RegisterOperator(server, running)
	api.RegisterFleet(server, running)
	courses := files.NewCourses(names.Config{
		Store: files.InProcess(server.Node(), running), Node: running, Self: config.Credential, Disk: vfs.SmallFiles{FS: data, Dir: disk.EditionsDir}, Follower: follower,
		Eagerly: node.Eagerly, Closed: running.IsClosed,
	})
	courses.Private, courses.Scratch, courses.Library.Kept = c.Private, vfs.Scratch{Watchdog: data}, follower.RootOf
	courses.Library.Watch = running.Watch
	if err := former.handOver(data, courses.Names()); err != nil {
		config.Log.Warn("not all courses could be taken over from the former data folder", "err", err)
	}
	courses.Catalogue = catalogue.Start(ctx, courses.Names())
	keys := restricted.New(running, courses, config.Credential)
	keys.Register(server)
	files.Register(server, courses)
	search.Register(server, courses)
	lecturer.Register(server, courses)
	lecturer.RegisterRetiring(server, courses, running.Release)
	lecturer.RegisterDisk(ctx, server, courses)
	follows.Register(server, follower)
	webdav.Register(server, courses)
	s3.Register(server, courses)
	lfs.Register(server, courses)
	ui.Register(server)
	c.loginDesk(running).Register(ctx, server)
	if c.DevControl != nil {
		dev.Register(server, c.DevControl)
	}
	return server, courses, keys, follows.Start(ctx, running, follower, data, files.InProcess(reader, running), courses.Names(), keys.Unlock)
}

// loginDesk leaves each login in the credential's file, where enrol.KeepRenewed finds it.
func (c nodeCommand) loginDesk(running *node.Node) *logins.Desk {
	return &logins.Desk{
		Begin: func(r *http.Request) (*enrol.Login, error) {
			old, err := keyfile.Load(c.Credential)
			if err != nil {
				return nil, err
			}
			return enrol.LoginAgain(r.Context(), old, running.Doors())
		},
		Keep: func(renewed member.Credential) error { return enrol.SaveOver(c.Credential, renewed) },
	}
}

// serve answers clients until there is a reason to stop. Only being refused by the network is an error.
func (c nodeCommand) serve(ctx context.Context, running *node.Node, server *api.Server, ports apiPorts) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	served := make(chan error, 1)
	go func() { served <- ports.serve(ctx, server) }()
	select {
	case err := <-served:
		return err
	case <-running.Moved():
		stop()
		return cmp.Or(<-served, errMoved)
	case refusal := <-running.Refused():
		stop()
		return errors.Join(refusal, <-served)
	}
}

// addrPort is an address on the command line.
type addrPort netip.AddrPort

func (a *addrPort) UnmarshalText(text []byte) error {
	addr, err := netip.ParseAddrPort(string(text))
	if err != nil {
		return fmt.Errorf("%q is not IP:PORT, such as 192.0.2.1:7471 or [2001:db8::1]:7471", text)
	}
	*a = addrPort(netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()))
	return nil
}
