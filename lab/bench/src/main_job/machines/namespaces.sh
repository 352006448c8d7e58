# Joins a network namespace for each of $MACHINES to one bridge, and runs the arguments in each.
# namespaces.rs starts this in namespaces of its own, so nothing here is seen outside or outlives it.

tool() { PATH=$TOOLS_PATH LD_LIBRARY_PATH=$TOOLS_LIBRARIES "$@"; }

# Passes the link $1 through a pair of tap devices, between which wirefilter holds each packet back.
# Not every kernel has netem.
attach_with_delay() {
    tool ip link add "$1-bridge" up type bridge
    tool ip tuntap add "$1-near" mode tap
    tool ip tuntap add "$1-far" mode tap
    tool ip link set "$1" master "$1-bridge" up
    tool ip link set "$1-near" master "$1-bridge" up
    tool ip link set "$1-far" master network up
    tool vde_switch --daemon --hub --tap "$1-near" --sock "/run/$1" </dev/null
    sleep infinity | tool wirefilter -v "/run/$1:tap://$1-far" -d "$DELAY_MS" &
}

# Passes all packets of the link $1, in both directions, through one queue of limited speed.
limit() {
    tool ip link add "$1-queue" up type ifb
    tool tc qdisc add dev "$1-queue" root tbf rate "${LINK_MBIT}mbit" burst 256kb latency 20ms
    tool tc qdisc add dev "$1" clsact
    for direction in ingress egress; do
        tool tc filter add dev "$1" $direction protocol ip u32 match u32 0 0 \
            action mirred egress redirect dev "$1-queue"
    done
}

mount -t tmpfs run /run
echo "127.0.0.1 localhost $(hostname)" >/run/hosts
mount --bind /run/hosts /etc/hosts
tool ip link add network up type bridge

number=0
for machine in $MACHINES; do
    number=$((number + 1)) link=link$number
    echo "10.0.0.$number $machine" >>/run/hosts
    tool ip netns add "$machine"
    tool ip link add "$link" type veth peer name eth0 netns "$machine"
    tool ip -n "$machine" address add "10.0.0.$number/24" dev eth0
    tool ip -n "$machine" link set eth0 up
    tool ip -n "$machine" link set lo up
    limit "$link"
    if [ "$DELAY_MS" = 0 ]; then
        tool ip link set "$link" master network up
    else
        attach_with_delay "$link" >>"$DIR/network.log" 2>&1
    fi
done

# Each machine sees only its own processes, since it reports what those have used.
on() {
    machine=$1 && shift
    nsenter --net="/run/netns/$machine" unshare --pid --kill-child --mount-proc \
        sh -c '"$@"; exit $?' machine "$@" --machine "$machine" --dir "$DIR/$machine"
}
for machine in $MACHINES; do
    [ "$machine" = "$OPERATOR" ] || on "$machine" "$@" >"$DIR/$machine.log" 2>&1 &
done
# The operator's machine reports any other's failure.
on "$OPERATOR" "$@"
