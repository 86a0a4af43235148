package rules

import (
	"fmt"
	"go/ast"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The simulator can replay a failure only if these packages, with all below them, take the time and
// their randomness as arguments and touch nothing outside.
var pure = []string{
	"internal/blob", "internal/lru", "internal/peer", "internal/ring", "internal/tag", "internal/wire",
	"internal/admission", "internal/core", "internal/link", "internal/mux", "internal/orders", "internal/overlay", "internal/storage",
	"internal/disk/schedule", "internal/rpc", "internal/traffic", "internal/upkeep", "internal/uplink", "internal/transport/congestion", "internal/transport/pull",
}

// harmless packages only compute. What is on neither list is refused, so a new import needs a look.
var harmless = []string{
	"bytes", "cmp", "container/heap", "container/list", "encoding/binary", "encoding/hex", "errors", "iter", "maps", "math",
	"math/bits", "net/netip", "slices", "sort", "strconv", "strings",
	"crypto/aes", "crypto/cipher", "crypto/hkdf", "crypto/hmac", "crypto/sha256", "crypto/subtle",
	"github.com/cloudflare/circl/dh/x25519", "golang.org/x/crypto/chacha20poly1305", "hash", "hash/crc32", "hash/fnv", "io",
	"github.com/hashicorp/golang-lru/v2/simplelru",
}

// partlyHarmless packages may be used for the names that match.
var partlyHarmless = map[string]*regexp.Regexp{
	"crypto/ed25519": oneOf(`PrivateKey|\w+Size|Sign|Verify`),
	"fmt":            oneOf(`Errorf|Sprint\w*`),
	"math/rand/v2":   oneOf(`New\w*|ChaCha8|PCG|Rand`),
	"sync":           oneOf(`Pool`), // spare buffers decide nothing
	"time":           oneOf(`Duration|Time|Unix\w*|\w+second|Second|Minute|Hour`),
	// Nor does the timer by which this pool lets go of them.
	module + "internal/pool": oneOf(`Of`),
	// Nor does a mark, which only tests watch.
	module + "internal/mark": oneOf(`Hit`),
	// The rest of member makes keys and ids, from the system's randomness.
	module + "internal/member": oneOf(`Certificate|Credential|Expiry|Max\w+|Network|Order|OrderKind|PublicKey\w*|Read\w+|Sheet\w*|Signature|Takedown\w*|Terms|Writ|` +
		`Release|SetWait|Close|Doors?|Keyring|LapseAt|Rekey|Abandon|Afresh|\w+Quota|Replace|Summons|Found|Lapse|LegacyWriteOff|NeverExpires|Revoke|RollCall|StandingVouch|Vouch|Withdrawal|WriteOff|WriteOffCount`),
}

func oneOf(names string) *regexp.Regexp { return regexp.MustCompile("^(" + names + ")$") }

func TestThePurePackagesArePure(t *testing.T) {
	for _, folder := range pure {
		for _, name := range sources(t, folder) {
			for _, fault := range impurities(parse(t, read(t, name))) {
				t.Errorf("%s %s", name, fault)
			}
		}
	}
}

// A protocol shows by its shape: it has a Tick that is told the time. The simulators have such ticks too.
func TestEveryProtocolIsListedAsPure(t *testing.T) {
	tick, protocols := regexp.MustCompile(`(?m)^func \(.*\) Tick\(\w+ peer\.Time\)`), 0
	for _, name := range sources(t, "internal") {
		if tick.MatchString(read(t, name)) && !within(name, "internal/sim") {
			if protocols++; !within(name, pure...) {
				t.Errorf("%s is a protocol, in a package that may do I/O", name)
			}
		}
	}
	if protocols == 0 {
		t.Error("found no protocol")
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	for _, source := range []string{
		`import "os"`,
		`import "net/http/httputil"`,
		`import "golang.org/x/sys/unix"`,
		`import "driftwood/internal/disk/store"`,
		`import "driftwood/internal/member"; var id = member.NewID()`,
		`import "time"; var wall = time.Now`,
		`import clock "time"; var t = clock.Now()`,
		`import . "time"`,
		`import "math/rand/v2"; var n = rand.IntN(6)`,
		`import "sync"; var mu sync.Mutex`,
		`import "fmt"; func f() { fmt.Println() }`,
		`func f() { go f() }`,
		`var c chan int`,
	} {
		if faults := impurities(parse(t, "package p;"+source)); len(faults) != 1 {
			t.Errorf("%s: got %q, want one fault", source, faults)
		}
	}
}

func impurities(file *ast.File) (faults []string) {
	paths := imports(file)
	for name, imported := range paths {
		allowed := slices.Contains(harmless, imported) || partlyHarmless[imported] != nil || within(strings.TrimPrefix(imported, module), pure...)
		if !allowed || name == "." {
			faults = append(faults, "imports "+imported)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			faults = append(faults, "starts a goroutine")
		case *ast.ChanType:
			faults = append(faults, "has a channel")
		case *ast.SelectorExpr:
			// A variable that hides a package's name has been resolved to its declaration.
			if from, ok := node.X.(*ast.Ident); ok && from.Obj == nil {
				if names := partlyHarmless[paths[from.Name]]; names != nil && !names.MatchString(node.Sel.Name) {
					faults = append(faults, fmt.Sprintf("uses %s.%s", from, node.Sel))
				}
			}
		}
	}
	return faults
}
