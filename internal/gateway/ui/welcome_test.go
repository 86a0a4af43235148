//go:build linux

package ui_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

// A laptop is a student's home folder, with the program among the downloads. Its desktop is a few scripts, which note how they are called.
type laptop struct {
	t         *testing.T
	home, api string
	account   *syscall.Credential
}

func newLaptop(t *testing.T, program localtest.Program, hasSystemd bool) *laptop {
	home, err := os.MkdirTemp("", "laptop") // a test's own folder is closed to other accounts
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(home) })
	free, err := net.Listen("tcp", "127.0.0.2:0")
	check(t, err)
	free.Close()
	l := &laptop{t: t, home: home, api: free.Addr().String()}
	binary, err := os.ReadFile(string(program))
	check(t, err)
	files := map[string]string{
		"Downloads/driftwood":           string(binary),
		"desktop/xdg-open":              "#!/bin/sh\necho \"$1\" >>" + home + "/opened\n",
		".config/driftwood/config.toml": fmt.Sprintf("api = %q\nlisten = '127.0.0.1:0'\n", l.api),
	}
	if hasSystemd {
		files["desktop/systemctl"] = "#!/bin/sh\necho \"$*\" >>" + home + "/systemctl\n"
	}
	for name, content := range files {
		write(t, filepath.Join(home, name), content)
	}
	check(t, exec.Command("chmod", "-R", "u+x", home).Run())
	if os.Geteuid() == 0 { // root's node would be the machine's
		l.account = &syscall.Credential{Uid: 65534, Gid: 65534}
		check(t, exec.Command("chown", "-R", "65534:65534", home).Run())
	}
	return l
}

// start runs a command line as the desktop would, with no terminal.
func (l *laptop) start(line string) *exec.Cmd {
	command := exec.Command("/bin/sh", "-c", "exec "+line)
	command.Env = []string{"HOME=" + l.home, "USER=ada", "PATH=" + l.home + "/desktop", "DISPLAY=none", "XDG_RUNTIME_DIR=" + l.home}
	command.Dir, command.SysProcAttr = l.home, &syscall.SysProcAttr{Credential: l.account}
	check(l.t, command.Start())
	l.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command
}

// awaitLine returns what follows a marker in one of the laptop's files, and removes the file if it is the desktop's.
func (l *laptop) awaitLine(name, marker string) (rest string) {
	l.t.Helper()
	localtest.Eventually(l.t, func() error {
		text, _ := os.ReadFile(filepath.Join(l.home, name))
		_, after, _ := strings.Cut(string(text), marker)
		var isWhole bool
		if rest, _, isWhole = strings.Cut(after, "\n"); !isWhole {
			return fmt.Errorf("%s has no line with %q, but %q", name, marker, text)
		}
		return nil
	})
	if name == "opened" {
		check(l.t, os.Remove(filepath.Join(l.home, name)))
	}
	return rest
}

func TestAStudentJoinsWithNoTerminalAndTheServiceTakesOver(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	token, l := c.logins("--client", "driftwood"), newLaptop(t, c.Program, true)
	first := l.start("Downloads/driftwood")
	page := openPage(t, l.awaitLine("opened", ""))
	page.awaitText("Welcome to Driftwood")
	page.look("welcome")
	page.fill("Your university’s link", token[:60]+kb.Enter)
	page.awaitText("not a whole token")
	c.expect(4, "has not joined a network yet", "status", "--api", l.api)

	page.do(chromedp.Navigate("http://" + l.api + "/#" + token))
	page.press("Continue")
	page.awaitText(strings.TrimPrefix(c.issuer, "http://"))
	page.awaitText("north")
	page.look("whose")
	page.press("Sign in")
	page.signInAs("carl")
	page.awaitText("affiliation is not student")
	page.press("Back to Driftwood")
	page.fill("Your university’s link", "Join at <https://example.edu/driftwood#"+token[:70]+" "+token[70:]+" today>."+kb.Enter)
	page.press("Sign in")
	page.fill("Username", "ada")
	page.fill("Password", "secret")
	go page.eval("$('form').requestSubmit()") // the answer waits for the node

	l.awaitLine("systemctl", "--user restart")
	check(t, os.RemoveAll(filepath.Join(l.home, "Downloads")))
	l.start(l.awaitLine(".config/systemd/user/driftwood.service", "ExecStart="))
	page.press("Back to Driftwood")
	check(t, first.Wait())
	page.press("algebra")
	page.awaitText("Week 1: vector spaces")

	check(t, l.start(".config/driftwood/bin/driftwood").Wait())
	if again := l.awaitLine("opened", ""); again != "http://"+l.api+"/" {
		t.Errorf("a second double click opens %s", again)
	}
}

func TestWithNoSystemdAnInvitedStudentsNodeRunsOnAndStartsAtTheNextLogin(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	token, l := c.expect(0, "dw1_", "authority", "invite", c.door, "--campus", "north", "--server", c.server), newLaptop(t, c.Program, false)
	first := l.start("Downloads/driftwood")
	address := l.awaitLine("opened", "")
	foreign, _ := http.NewRequest(http.MethodPost, address+"v1/join", strings.NewReader(fmt.Sprintf(`{"link":%q}`, token)))
	foreign.Header.Set("Origin", "https://example.com")
	if answer, err := http.DefaultClient.Do(foreign); err != nil || answer.StatusCode != http.StatusForbidden {
		t.Fatalf("another site's page gets %v, %v", answer, err)
	}
	page := openPage(t, address)
	page.fill("Your university’s link", token+kb.Enter)
	page.press("Join")
	page.press("algebra")
	page.awaitText("Week 1: vector spaces")

	_, _ = first.Process.Kill(), first.Wait()
	l.start(l.awaitLine(".config/autostart/driftwood.desktop", "Exec="))
	localtest.Eventually(t, func() error { _, err := client.New(l.api).Status(t.Context()); return err })
	check(t, l.start("Downloads/driftwood service uninstall").Wait())
	for _, pattern := range []string{"autostart/*", "systemd/user/*"} {
		if left, _ := filepath.Glob(filepath.Join(l.home, ".config", pattern)); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}

func TestAServiceWithNoCredentialFailsAndADoubleClickShowsADamagedOne(t *testing.T) {
	t.Parallel()
	l := newLaptop(t, localtest.Build(t), false)
	if l.start("Downloads/driftwood node 2>said").Wait() == nil {
		t.Error("a node with no credential succeeds")
	}
	l.awaitLine("said", "there is no credential")
	check(t, l.start("Downloads/driftwood --help >.config/driftwood/credential").Wait())
	if l.start("Downloads/driftwood").Wait() == nil {
		t.Error("a node with a damaged credential succeeds")
	}
	if shown, _ := os.ReadFile(l.awaitLine("opened", "file://")); !strings.Contains(string(shown), "restore it if you can") {
		t.Errorf("the browser shows %q", shown)
	}
}
