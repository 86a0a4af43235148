#!/bin/bash
# Measures how much of a 100 Mbit/s link a large fetch fills. Run it as root, from the repository's root:
#
#	internal/course/acceptance/link.sh [MEGABYTES]
#
# Eight nodes share one network namespace, and one of them is replaced every 20 seconds. A student's
# node is in another, behind a token bucket and 1,500-byte packets. The figure is the file's bytes
# alone, over the whole life of the command. The link adds no delay but its queue's, and loses only what overflows.
set -euo pipefail
megabytes=${1:-1000}
work=$(mktemp -d) campus=driftwood-campus-$$ home=driftwood-home-$$ pids=()
trap 'kill $(jobs -p) 2>/dev/null; wait; ip netns del $campus; ip netns del $home; rm -rf "$work"' EXIT
go build -o "$work/driftwood" ./cmd/driftwood
cd "$work"
export HOME=$work

ip netns add $campus
ip netns add $home
ip link add name wire netns $campus type veth peer name wire netns $home
for side in "$campus 10.9.0.1" "$home 10.9.0.2"; do
	read -r space address <<<"$side"
	ip -n "$space" link set lo up
	ip -n "$space" address add "$address/24" dev wire
	ip -n "$space" link set wire up
	tc -n "$space" qdisc add dev wire root tbf rate 100mbit burst 32kb latency 50ms
done

node() { # NAMESPACE ADDRESS NUMBER FLAGS...
	./driftwood authority issue authority --campus "campus-$(($3 % 4))" --out "$3.credential" >/dev/null 2>&1
	ip netns exec "$1" ./driftwood node --credential "$3.credential" --data "$3" --log-level error \
		--listen "$2:$((7000 + $3))" --api "127.0.0.1:$((8000 + $3))" "${@:4}" &
	pids[$3]=$!
}
await() { until ip netns exec "$1" ./driftwood status --api "127.0.0.1:$((8000 + $2))" --json 2>/dev/null | grep -q '"ready":true'; do sleep 1; done; }

./driftwood authority init authority >/dev/null 2>&1
node $campus 10.9.0.1 0 --always-on
for n in 1 2 3 4 5 6 7; do node $campus 10.9.0.1 $n --always-on --join 10.9.0.1:7000; done
await $campus 7
head -c "${megabytes}MB" /dev/urandom >data
key=$(ip netns exec $campus ./driftwood publish data --api 127.0.0.1:8000)

# With no room for durable copies and no cache, every byte has to cross the link, each time.
node $home 10.9.0.2 99 --join 10.9.0.1:7000 --store-size 1 --cache-size 1
await $home 99

carried() { tc -s -n $campus qdisc show dev wire | awk '/Sent/ { print $2 }'; }

victim=1
measure() { # WHAT COMMAND...
	local began=$EPOCHREALTIME due=$((SECONDS + 10)) before=$(carried) transfer
	(ip netns exec $home "${@:2}" && echo "$EPOCHREALTIME" >ended) &
	transfer=$!
	while kill -0 $transfer 2>/dev/null; do
		if ((SECONDS >= due)); then
			disown "${pids[victim]}"
			kill -9 "${pids[victim]}"
			rm -rf $victim
			node $campus 10.9.0.1 $((victim + 7)) --always-on --join 10.9.0.1:7000
			victim=$((victim + 1)) due=$((due + 20))
		fi
		sleep 1
	done
	cmp data copy
	awk -v what="$1" -v mb="$megabytes" -v began="$began" -v ended="$(cat ended)" -v wire=$(($(carried) - before)) \
		'BEGIN { printf "%s: %d MB in %.1f s is %.1f Mbit/s; the link carried %d MB\n", what, mb, ended - began, mb * 8 / (ended - began), wire / 1e6 }'
	rm copy ended
}
measure "fetch" ./driftwood fetch "$key" -o copy --api 127.0.0.1:8099
measure "/files/" curl -sSf -o copy "http://127.0.0.1:8099/files/$key"
echo "$((victim - 1)) nodes were killed"
