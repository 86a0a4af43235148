package main

import (
	"cmp"
	"log/slog"
	"net/netip"

	"github.com/alecthomas/kong"

	"driftwood/internal/host/folders"
	"driftwood/internal/host/power"
)

// nodeSettings describe this machine's node, to run it or to examine it.
type nodeSettings struct {
	Credential string     `default:"${default_credential}" type:"path" placeholder:"FILE" help:"What makes this node a member (default ${default})."`
	Data       string     `default:"${default_data}" type:"path" placeholder:"DIR" help:"The folder for its copies and what it remembers (default ${default})."`
	RunDir     string     `type:"path" placeholder:"DIR" help:"A folder that a reboot empties. With it a restarted node keeps its votes (default ${default_run_dir})."`
	Listen     addrPort   `default:"0.0.0.0:7471" placeholder:"IP:PORT" help:"The port for other nodes (default ${default})."`
	API        addrPort   `default:"${default_api}" placeholder:"IP:PORT" help:"The HTTP port for clients (default ${default}). Other machines need the token in DIR/api-token."`
	Join       []addrPort `placeholder:"IP:PORT" help:"Members to start from; some may be dead. Without any, given or remembered, it waits to be found."`
	Advertise  addrPort   `placeholder:"IP:PORT" help:"Where others should dial this node, if that is not --listen."`
	// AlwaysOn has a lab machine keep copies at once, before its uptime has shown what it is. Copies on such machines need little repair:
	// 100 TB a day, against 6,150 on any three successors (modelled, journal/decisions/placement.md). The gain of the hint itself was not measured.
	// It is off because most machines are laptops. Turn it on for a machine that stays on.
	AlwaysOn bool `help:"This is a lab machine, so it should keep durable copies from the start."`
	// OpenHours spares a lab the two nights in which it learns them, and whose closings look like failures. It is off because
	// only the operator knows them. Set it on every lab machine that is switched off at night (journal/decisions/labs-that-close.md).
	OpenHours openHours `placeholder:"HOURS" help:"When this lab machine is on, such as 'Mon-Fri 08:00-20:00, Sat 10:00-16:00 Europe/Berlin' (default: it learns them)."`
	StoreSize byteSize  `default:"100GiB" placeholder:"BYTES" help:"The most to keep in durable copies (default ${default})."`
	CacheSize cacheSize `default:"auto" placeholder:"BYTES" help:"The most to keep in disposable copies (default ${default}: 2GiB, or a lab machine's spare disk)."`
	// The limits leave room on a slow or shared link. That gain was not measured. They are off because transfers already yield to other traffic
	// (journal/decisions/transport.md), and a limit slows gets and repair. Set UploadLimit on an uplink under 40 Mbit/s, which a greedy reader can
	// crowd (journal/decisions/hogs.md), and either one where a link has a quota.
	UploadLimit   byteRate   `placeholder:"BYTES" help:"The most to send of blobs in a second (default no limit)."`
	DownloadLimit byteRate   `placeholder:"BYTES" help:"The most to receive of blobs in a second (default no limit)."`
	LogLevel      slog.Level `default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (default ${default})."`
	LogFile       string     `type:"path" placeholder:"FILE" help:"Append the log to this file, and not to standard error."`
	// OnBattery and OnMetered keep a node from resting, so the network keeps its copies and its cache in use. That gain was not measured.
	// They are off because they spend the user's battery or allowance on others (journal/decisions/node-shell.md, "Resting").
	// Turn one on where that costs nothing, as on a desktop whose UPS is taken for a battery, or a link that is wrongly marked.
	OnBattery bool `help:"Store and serve for others on battery too."`
	OnMetered bool `help:"Store and serve for others on a metered link too."`
	// Private keeps other readers from learning what is read here. It is off because readers that pass a popular blob on spare its holders,
	// and some courses need their scripts.
	// Neither effect was measured. Turn it on where what one reads is sensitive. See journal/decisions/switches.md.
	Private bool   `help:"Pass nothing that is read here on to other readers, never be named to them, and run no script of a published page."`
	Config  string `type:"path" placeholder:"FILE" help:"Defaults for these flags, in TOML (without --data: ${default_config})."`
	publicSettings
}

func folderVars() kong.Vars {
	f := folders.Default()
	return kong.Vars{"default_credential": f.Credential(), "default_data": f.Data, "default_config": f.Config(), "default_run_dir": cmp.Or(folders.Run(), "none")}
}

func (s nodeSettings) isLab() bool { return s.AlwaysOn || s.OpenHours.timetable.IsSet() }

// manners is node.Config.MustRest. A lab machine needs none, nor a network that never leaves this machine.
func (s nodeSettings) manners() func() string {
	if s.isLab() || netip.AddrPort(s.Listen).Addr().IsLoopback() {
		return nil
	}
	var supply power.Watcher
	return func() string {
		switch state := supply.State(); {
		case state.OnBattery && !s.OnBattery:
			return "on battery"
		case state.Metered && !s.OnMetered:
			return "on a metered link"
		}
		return ""
	}
}
