#!/bin/bash
# Times a newcomer's first file, and a returning laptop's, after many readers were revoked. Four labs on loopback.
# Usage: [LEAVERS=12500] [YEARS=1] [MODE=bulk|single] [LABS=older-program] leavers.sh PROGRAM
set -u
BIN=$(realpath "$1"); PORT=${PORT:-21500}; T=$(mktemp -d); PIDS=(); cd "$T"
trap 'kill "${PIDS[@]}" 2>/dev/null; wait; cd /; rm -rf "$T"' EXIT
export HOME=$T XDG_CACHE_HOME=$T/cache DRIFTWOOD_HOME=$T/home DRIFTWOOD_API=127.0.0.1:$PORT
start() {
	local i=$1 program=$2; shift 2
	[ -e c$i ] || "$BIN" authority issue auth --campus north --out c$i ${RIGHTS:-} >/dev/null
	DRIFTWOOD_RUN_DIR=$T/run$i "$program" node --credential c$i --data n$i --api 127.0.0.1:$((PORT + i)) --listen 127.0.0.1:$((PORT + 20 + i)) --join 127.0.0.1:$((PORT + 20)) "$@" 2>>log$i &
	PIDS+=($!)
}
orders() { for i in "$@"; do curl -s 127.0.0.1:$((PORT + i))/metrics | sed -n 's/^driftwood_orders //p'; done | xargs; }
first_file() {
	local began=$(date +%s%N); RIGHTS=--reader start $1 "$BIN"
	until [ "$(curl -sf -m 12 127.0.0.1:$((PORT + $1))/files/welcome/a.txt)" = hello ]; do sleep 0.05; done
	echo "$SECONDS s: $2: first file after $((($(date +%s%N) - began) / 1000000)) ms, with $(orders $1) orders; labs have $(orders 0 1 2 3); load $(cut -d' ' -f1 /proc/loadavg)"
	! grep 'authority found' log$1
}
"$BIN" authority init auth >/dev/null 2>&1; "$BIN" authority found auth --data n0 >/dev/null 2>&1
for i in 0 1 2 3; do p=$BIN; [ $i -lt 2 ] || p=${LABS:-$BIN}; start $i "$p" --always-on; sleep 0.3; done
until echo up | "$BIN" put - >/dev/null 2>&1; do sleep 1; done
mkdir d; echo hello >d/a.txt; "$BIN" publish d --name welcome >/dev/null 2>&1
first_file 4 "before any revocation"; kill ${PIDS[-1]}
for _ in $(seq ${YEARS:-1}); do
	od -An -v -tx1 -w8 -N $((${LEAVERS:-12500} * 8)) /dev/urandom | tr -d ' ' >ids
	sed "s/.*/2027-01-01T00:00:00Z node=& campus=\"north\" publish=false store=false expires=2040-01-01T00:00:00Z issued/" ids >>auth/members.log
	began=$SECONDS
	if [ "${MODE:-bulk}" = bulk ]; then "$BIN" authority revoke auth --from ids; else xargs -P2 -n1 "$BIN" authority revoke auth <ids >/dev/null; fi
	echo "revoked in $((SECONDS - began)) s"
done
first_file 5 "a newcomer, at once"; first_file 4 "a returning laptop"; kill ${PIDS[-1]} ${PIDS[-2]}
for i in 1 2 3; do DRIFTWOOD_API=127.0.0.1:$((PORT + i)) "$BIN" authority revoke auth $(tail -1 ids) >/dev/null 2>&1; done # now every lab has them all
for i in 6 7 8; do first_file $i "a newcomer, later"; done
for _ in $(seq ${WATCH:-12}); do sleep 10; echo "$SECONDS s: $(orders 0 1 2 3 6 7 8)"; [ $(orders 0 6 7 8 | xargs -n1 | sort -u | wc -l) = 1 ] && break; done
