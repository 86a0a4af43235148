#!/usr/bin/env bash
# Six labs are upgraded one at a time while both versions publish, and the tags are then asked for.
#
#     tags-in-a-mixed-fleet.sh OLD NEW
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") scratch=$(mktemp -d) pids=() program=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -r "$scratch"' EXIT
cd "$scratch"
export HOME=$scratch
api() { echo "127.0.0.1:$((23580 + $1))"; }
start() {
	program[$1]=$2
	"$2" node --credential "c$1" --data "d$1" --run-dir "r$1" --always-on --listen "127.0.0.1:$((23480 + $1))" --api "$(api "$1")" \
		--join 127.0.0.1:23480 --join 127.0.0.1:23481 2>>"log$1" &
	pids[$1]=$!
}
upgrade() {
	kill "${pids[$1]}" && wait "${pids[$1]}" || true
	start "$1" "$new"
	until curl -sf "http://$(api "$1")/readyz?voting" >/dev/null; do sleep 1; done
}
edit() { for f in $(seq "$2" "$3"); do head -c 10000 /dev/urandom >"$1/$f"; done; }
publish() { "${program[$1]}" publish "$2" --name "$2" --api "$(api "$1")" 2>&1 | sed -n 1,2p | xargs echo "node $1:"; }
upkeep() { for i in 0 1 2 3 4 5; do curl -s "http://$(api $i)/metrics" | awk '/^driftwood_maintenance_bytes_total/ {s += $2} END {printf "%d\n", s}'; done; }
minute() {
	upkeep >before && sleep 60 && upkeep >after
	paste before after | awk -v when="$1" '{printf "%s%d", NR == 1 ? when ", upkeep in B/s: " : " ", ($2 - $1) / 60} END {print ""}'
}

"$old" authority init a >/dev/null
for i in 0 1 2 3 4 5; do "$old" authority issue a --campus "campus-$((i % 3))" --out "c$i" >/dev/null; done
"$old" authority found a --data d0 >/dev/null
for i in 0 1 2 3 4 5; do start $i "$old"; done
until "$old" health --api "$(api 0)" >/dev/null 2>&1; do sleep 1; done
mkdir algebra tides fresh
edit algebra 1 300 && publish 0 algebra
minute "all old"

for i in 0 1 2; do upgrade $i; done
edit algebra 1 100 && publish 0 algebra
edit tides 1 300 && publish 5 tides
"$old" course revert algebra 1 --api "$(api 0)"
minute "half upgraded, first minute"
minute "second minute"
minute "third minute"
"$new" usage --all --api "$(api 0)"

for i in 3 4 5; do upgrade $i; done
edit fresh 1 300 && publish 5 fresh
minute "all new, first minute"
minute "second minute"
"$new" authority courses a --api "$(api 0)"
for name in algebra tides fresh; do "$old" check $name --api "$(api 4)"; done
"$new" health --api "$(api 0)" | sed -n 1,3p
