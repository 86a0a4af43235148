package main

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/user"
	"runtime"
	"time"

	"github.com/alecthomas/kong"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/host/folders"
	"driftwood/internal/host/service"
	"driftwood/internal/member/keyfile"
)

type serviceCommand struct {
	Install   serviceInstallCommand   `cmd:"" help:"Start the node now, and at each login, or with sudo at each boot."`
	Uninstall serviceUninstallCommand `cmd:"" help:"Stop the node for good. Its credential and its data stay."`
}

func (serviceCommand) Help() string {
	return `The node takes its settings from config.toml, which "driftwood node --help" shows the place of. It belongs
to the user who installs it, or with sudo on Linux to the machine. Windows needs an administrator's prompt.
A user's node runs only while that user is logged in. On Linux, "loginctl enable-linger" keeps it running.

Examples:

	driftwood service install
	driftwood service install --print`
}

type serviceInstallCommand struct {
	// Print shows the service's file (journal/decisions/node-shell.md); there is no gain to measure. Turn it on to review that, or to install it by other means.
	// It is off because the command is there to install it.
	Print bool `help:"Only print the files that would be installed."`
}

func (c serviceInstallCommand) Run(ctx context.Context) error {
	plan, err := servicePlan()
	if err != nil {
		return err
	}
	if err := plan.CheckProgram(); err != nil {
		return err
	}
	if c.Print {
		fmt.Print(plan.Files[0].Content)
		for _, unit := range plan.Files[1:] {
			fmt.Printf("\n# %s\n%s", unit.Path, unit.Content)
		}
		return nil
	}
	if _, err := keyfile.Load(folders.Default().Credential()); err != nil {
		return err
	}
	if err := plan.Install(ctx); err != nil {
		return err
	}
	settings, err := serviceSettings()
	if err != nil {
		return err
	}
	fmt.Printf("Installed %s%s\n", plan.Files[0].Path, awaitService(ctx, netip.AddrPort(settings.API), startPatience))
	return nil
}

// startPatience is what a node takes to start from a slow disk.
const startPatience = 10 * time.Second

// awaitService says whether a node has come up. The system's word that it has started one shows nothing.
func awaitService(ctx context.Context, addr netip.AddrPort, patience time.Duration) string {
	if addr = dialable(addr); awaitNode(ctx, addr, patience) {
		return " and started the node. `driftwood doctor` tells how it is doing."
	}
	return fmt.Sprintf(", but no node answers at %v yet. If `driftwood doctor` still finds none in a minute, run `driftwood node` to see why.", addr)
}

type serviceUninstallCommand struct{}

func (serviceUninstallCommand) Run(ctx context.Context) error {
	target, err := serviceTarget()
	if err != nil {
		return err
	}
	plan, err := service.For(target)
	if err != nil {
		return err
	}
	if atLogin, err := service.AtLogin(target); err == nil && atLogin.IsInstalled() {
		if err := atLogin.Uninstall(ctx); err != nil || !plan.IsInstalled() {
			return err
		}
	}
	return plan.Uninstall(ctx)
}

func servicePlan() (service.Plan, error) {
	target, err := serviceTarget()
	if err != nil {
		return service.Plan{}, err
	}
	return service.For(target)
}

func serviceTarget() (service.Target, error) {
	if os.Getenv(folders.HomeVariable) != "" {
		return service.Target{}, fmt.Errorf("a service uses the platform's own folders: unset %s", folders.HomeVariable)
	}
	me, userErr := user.Current()
	home, homeErr := os.UserHomeDir()
	program, programErr := os.Executable()
	settings, settingsErr := serviceSettings()
	if err := cmp.Or(userErr, homeErr, programErr, settingsErr); err != nil {
		return service.Target{}, err
	}
	addrs := []netip.AddrPort{netip.AddrPort(settings.API)}
	if twin, ok := api.LocalhostTwin(addrs[0]); ok {
		addrs = append(addrs, twin)
	}
	return service.Target{System: runtime.GOOS, Program: program, User: me.Username, UID: me.Uid, Home: home, Folders: folders.Default(), Data: settings.Data, API: addrs}, nil
}

// serviceSettings are those of the service's node, which has the config file and none of this shell's variables.
func serviceSettings() (settings nodeSettings, err error) {
	for _, variable := range []string{"DRIFTWOOD_API", "DRIFTWOOD_CONFIG", "DRIFTWOOD_DATA"} {
		os.Unsetenv(variable)
	}
	_, err = kong.Must(&settings, folderVars(), kong.Vars{"default_api": client.DefaultAddr}).Parse(nil)
	return settings, err
}
