//go:build linux

package ui_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/member/signin"
)

// A campus has a network with a course, a door, and a real OpenID provider, each as processes.
type campus struct {
	*localtest.Network
	t                      *testing.T
	lab                    *localnet.Node
	door, server           string
	issuer, redirect       string
	stopDoor, stopProvider func()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// background starts a program, and returns what follows a marker in its output.
func background(t *testing.T, marker, program string, args ...string) (found string, stop func()) {
	command := exec.Command(program, args...)
	_, err := command.StdinPipe()
	check(t, err)
	output, err := command.StdoutPipe()
	check(t, err)
	command.Stderr = command.Stdout
	check(t, command.Start())
	stop = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	t.Cleanup(stop)
	for lines := bufio.NewScanner(output); found == "" && lines.Scan(); {
		_, found, _ = strings.Cut(lines.Text(), marker)
	}
	go io.Copy(io.Discard, output)
	return found, stop
}

func openCampus(t *testing.T) *campus {
	c, provider := &campus{Network: localtest.Start(t, 3), t: t, door: filepath.Join(t.TempDir(), "door")}, filepath.Join(t.TempDir(), "provider")
	c.lab = c.Nodes()[0]
	if output, err := exec.Command("go", "build", "-C", "../../../tools/provider", "-buildvcs=false", "-o", provider, ".").CombinedOutput(); err != nil {
		t.Fatalf("cannot build the provider: %v\n%s", err, output)
	}
	// Another loopback address than everybody else's, so that nobody takes the port meanwhile.
	free, err := net.Listen("tcp", "127.0.0.2:0")
	check(t, err)
	c.redirect = "http://" + free.Addr().String() + "/back"
	free.Close()
	c.issuer, c.stopProvider = background(t, "http://", provider, "-redirect", c.redirect)
	c.issuer = "http://" + c.issuer
	c.expect(0, "Door key 1", "authority", "door", c.AuthorityDir(), "--out", c.door, "--api", c.lab.API)
	c.server, c.stopDoor = background(t, " addr=", string(c.Program), "authority", "serve", c.door, "--listen", "127.0.0.1:0", "--join", c.lab.Addr)
	notes := t.TempDir()
	write(t, filepath.Join(notes, "README.txt"), "Week 1: vector spaces")
	publish(t, c.Network, notes, "algebra")
	return c
}

func (c *campus) expect(code int, says string, args ...string) string {
	c.t.Helper()
	result := c.Program.Run(c.t, "", args...)
	if result.Code != code || !strings.Contains(result.Stdout+result.Stderr, says) {
		c.t.Fatalf("driftwood %q: %+v, want code %d and %q", args, result, code, says)
	}
	return strings.TrimSpace(result.Stdout)
}

// logins returns the public token.
func (c *campus) logins(flags ...string) string {
	return c.expect(0, "dw1_", append([]string{"authority", "logins", c.door, "--campus", "north", "--server", c.server, "--issuer", c.issuer, "--require", "affiliation=student"}, flags...)...)
}

// home is where Add looks for the student's credential.
func (c *campus) home() string {
	return filepath.Join(filepath.Dir(c.AuthorityDir()), "nodes", "student")
}

func (c *campus) startStudent() *localnet.Node {
	student, err := c.Add(localtest.Context(c.t), localnet.Spec{Name: "student"})
	check(c.t, err)
	return student
}

// inTerminal runs a student's command. It signs in at the address that the command hands to the desktop, and returns how the command ended.
func (c *campus) inTerminal(p page, name string, args ...string) (printed string, code int) {
	desktop := c.t.TempDir()
	check(c.t, os.WriteFile(desktop+"/xdg-open", []byte("#!/bin/sh\necho \"$1\" > "+desktop+"/address\n"), 0o700))
	var output strings.Builder
	command := exec.CommandContext(localtest.Context(c.t), string(c.Program), args...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "PATH="+desktop, "DRIFTWOOD_HOME="+c.home()), &output, &output
	check(c.t, command.Start())
	var address []byte
	localtest.Eventually(c.t, func() (err error) {
		if address, err = os.ReadFile(desktop + "/address"); err == nil && len(address) == 0 {
			return io.EOF
		}
		return err
	})
	p.do(chromedp.Navigate(strings.TrimSpace(string(address))))
	p.signInAs(name)
	_ = command.Wait()
	if !strings.Contains(output.String(), string(address)) {
		c.t.Errorf("it has not printed the address: %s", &output)
	}
	return output.String(), command.ProcessState.ExitCode()
}

// signInAs fills in the provider's form.
func (p page) signInAs(name string) {
	p.t.Helper()
	p.fill("Username", name)
	p.fill("Password", "secret"+kb.Enter)
}

func (c *campus) eventuallySays(says string, args ...string) {
	c.t.Helper()
	localtest.Eventually(c.t, func() error {
		if result := c.Program.Run(c.t, "", args...); !strings.Contains(result.Stdout, says) {
			return fmt.Errorf("driftwood %q: %+v, want %q", args, result, says)
		}
		return nil
	})
}

// reads waits until a node gets a blob that it cannot have had.
func (c *campus) reads(n *localnet.Node) {
	c.t.Helper()
	key := c.Put(c.lab, fmt.Append(nil, time.Now())).Key
	localtest.Eventually(c.t, func() error { _, err := n.Client.Get(c.t.Context(), key); return err })
}

func TestAStudentSignsInReadsLapsesSignsInAgainAndIsRevoked(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	token, page := c.logins("--client", "driftwood", "--membership", "6s"), openPage(t, "about:blank")
	if printed, code := c.inTerminal(page, "carl", "join", token, "--no-start"); code != 5 || !strings.Contains(printed, "affiliation is not student") {
		t.Fatalf("a graduate gets code %d and %s", code, printed)
	}
	page.awaitText("affiliation is not student")
	if printed, code := c.inTerminal(page, "ada", "join", token, "--no-start"); code != 0 || !strings.Contains(printed, "Signed in as ada") {
		t.Fatalf("a student gets code %d and %s", code, printed)
	}
	page.awaitText("You are signed in")
	page.look("signed-in")

	student := c.startStudent()
	c.eventuallySays("ada, lapsed", "status", "--api", student.API)
	c.expect(0, "lapsed", "authority", "people", c.door, "ada")
	if c.logins("--client", "strict", "--client-secret", "hush", "--redirect", c.redirect) != token {
		t.Error("the token has changed with the settings")
	}
	page.do(chromedp.Navigate(student.Client.URL("/")))
	page.awaitText("Your membership on this machine has ended")
	page.look("lapsed")
	page.press("Sign in")
	page.awaitText("Username")
	page.do(chromedp.Navigate(student.Client.URL("/"))) // she leaves that login unfinished, and it has the only port
	page.press("Sign in")
	page.signInAs("ada")
	page.press("Back to Driftwood")
	page.press("algebra")
	page.awaitText("Week 1: vector spaces")
	page.await("$('#login').hidden")

	c.stopProvider()
	c.reads(student)
	c.expect(5, "nobody called", "authority", "revoke", c.AuthorityDir(), "--person", "carl", "--api", c.lab.API)
	c.expect(0, student.ID, "authority", "revoke", c.AuthorityDir(), "--person", "ada", "--door", c.server, "--api", c.lab.API)
	page.awaitText("have ended this machine’s membership")
	c.expect(0, "revoked", "authority", "people", c.door)
}

func TestThePageAsksFromDay90AndTheCommandAnswersIt(t *testing.T) {
	t.Parallel()
	c := openCampus(t)
	c.logins("--client", "driftwood")
	door, err := authority.OpenToAdmit(c.door)
	check(t, err)
	logins, err := door.AllLogins()
	check(t, err)
	signer, key := door.Signer(), member.NewKey()
	emmy := signin.Proof{Person: signin.Person{Issuer: c.issuer, Subject: "id-emmy", Name: "emmy"}, Digest: "last term's"}
	grant, err := door.SignIn(logins[0], emmy, member.PublicKeyOf(key), time.Now().Add(-91*24*time.Hour))
	check(t, err)
	check(t, keyfile.Save(filepath.Join(c.home(), "credential"), member.Credential{
		Network: signer.Network, Secret: signer.Secret, Doors: signer.Doors, PrivateKey: key, Certificate: grant.Certificate, Receipt: grant.Receipt,
		Enrolment: member.Enrolment{Authority: c.server, RenewAfter: grant.RenewAfter},
	}))

	student := c.startStudent()
	c.reads(student) // its certificate has expired in a drawer, and is renewed with no login
	c.expect(0, "sign in again", "status", "--api", student.API)
	page := openPage(t, student.Client.URL("/"))
	page.awaitText("Sign in again by")
	page.see("due")
	if printed, code := c.inTerminal(page, "emmy", "login"); code != 0 {
		t.Fatalf("code %d: %s", code, printed)
	}
	c.eventuallySays(`"state":"signed-in"`, "status", "--json", "--api", student.API)
	c.expect(0, student.ID, "status", "--api", student.API)
	c.stopDoor()
	c.expect(1, "cannot reach the authority", "login", "--no-browser", "--credential", student.CredentialFile())
	c.stopProvider()
	c.reads(student)
}
