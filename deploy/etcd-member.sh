# shellcheck shell=bash disable=SC2154
# Runs this host's etcd member, using the settings that pinrank-host has parsed.
#
# Raft assumes that a voter remembers its votes and log entries, and an old disk looks the same as
# a current one. So whenever the other members have a quorum, a starting member discards its state,
# joins as a learner, and is promoted once it has caught up. See docs/deployment.md.

readonly ETCD_RETRY_SECONDS=1
# A disk is slow if two synchronous writes take longer than this.
readonly DISK_PROBE_TIMEOUT_SECONDS=0.4
# Limits the transfers when every member's disk is slow.
readonly LEADERSHIP_TRANSFER_INTERVAL_SECONDS=30
readonly ETCD_QUOTA_BYTES=$((8 << 30))
readonly PROMOTION_KEY=deploy/promoted-member

format_etcd_url() {
    local address=$1 port_offset=$2
    echo "$etcd_scheme://${address%:*}:$((${address#*:} + port_offset))"
}

run_etcdctl() {
    local options=(--endpoints="$(join_addresses etcd "$etcd_scheme://" "$ETCD_CLIENT_PORT_OFFSET")")
    [[ ! ${etcd_endpoint-} ]] || options=(--endpoints="$etcd_endpoint" --dial-timeout=1s --command-timeout=2s)
    $is_insecure || options+=(--cacert="$ca_path" --cert="$certificate_path" --key="$key_path")
    etcdctl "${options[@]}" "$@"
}

# Prints the client URL of another member that answers a linearizable read, which needs a quorum.
find_quorum_endpoint() {
    local address etcd_endpoint
    read -r etcd_endpoint < <(
        for address in "${addresses[@]}"; do
            [[ $address != "$local_address" ]] && has_role "$address" etcd || continue
            etcd_endpoint=$(format_etcd_url "$address" "$ETCD_CLIENT_PORT_OFFSET")
            { run_etcdctl get health &>/dev/null && echo "$etcd_endpoint"; } 2>/dev/null &
        done
    ) && echo "$etcd_endpoint"
}

# Prints this host's member ID and whether it is a learner, or nothing if it is not a member.
describe_local_member() {
    run_etcdctl member list | awk -F ', ' -v url="$peer_url" '$4 == url { print $1, $6 }'
}

# Replaces this host's member with an empty learner, and sets `initial_cluster` for it.
register_learner() {
    local member output
    member=$(describe_local_member) || return
    [[ ! $member ]] || run_etcdctl member remove "${member% *}" >/dev/null || return
    # A quorum without this member has committed its removal, and so holds every earlier entry.
    rm -rf "$etcd_directory"
    output=$(run_etcdctl member add "$local_address" --learner --peer-urls="$peer_url") || return
    [[ $output =~ ETCD_INITIAL_CLUSTER=\"([^\"]+)\" ]] && initial_cluster=${BASH_REMATCH[1]}
}

# Prints the ID, the peer URL and the learner flag of each member in the view of host `address`.
# `etcdctl member list` cannot do this, because since etcd 3.5 it needs a quorum.
list_members_known_to() {
    local address=$1 member options=(--silent --fail --http1.1 --max-time 2 --noproxy '*')
    $is_insecure || options+=(--cacert "$ca_path" --cert "$certificate_path" --key "$key_path")
    curl "${options[@]}" "$(format_etcd_url "$address" "$ETCD_PEER_PORT_OFFSET")/members" |
        grep -o '{[^}]*}' | while read -r member; do
        [[ $member =~ \"id\":([0-9]+),\"peerURLs\":\[\"([^\"]+)\"\](.*\"isLearner\":(true))? ]] || return
        printf '%x %s %s\n' "${BASH_REMATCH[1]}" "${BASH_REMATCH[2]}" "${BASH_REMATCH[4]:-false}"
    done
}

# Succeeds if this member is one of only two voters, and sets `initial_cluster` for it. That is the
# state while a third member rejoins. The other voter then holds every committed entry and takes part
# in every election, so this one may vote with an empty log. No quorum can form otherwise.
find_two_voter_cluster() {
    local address etcd_endpoint members promoted_id id url is_learner voter_urls cluster
    for address in "${addresses[@]}"; do
        [[ $address != "$local_address" ]] && has_role "$address" etcd || continue
        etcd_endpoint=$(format_etcd_url "$address" "$ETCD_CLIENT_PORT_OFFSET")
        members=$(list_members_known_to "$address") || continue
        promoted_id=$(run_etcdctl get "$PROMOTION_KEY" --consistency=s --print-value-only 2>/dev/null) || continue
        voter_urls=() cluster=$local_address=$peer_url
        while read -r id url is_learner; do
            [[ $url == "$peer_url" ]] || cluster+=,$id=$url
            # The lost disk may have been the only one to record that a promotion was committed.
            [[ $is_learner == true && $id != "$promoted_id" ]] || voter_urls+=("$url")
        done <<<"$members"
        url=$(format_etcd_url "$address" "$ETCD_PEER_PORT_OFFSET")
        if [[ ${voter_urls[*]} == "$url $peer_url" || ${voter_urls[*]} == "$peer_url $url" ]]; then
            initial_cluster=$cluster
            return
        fi
    done
    return 1
}

# Promotes the learner `member_id`, and records in PROMOTION_KEY that it may have become a voter.
promote_learner() {
    local member_id=$1 output
    run_etcdctl put "$PROMOTION_KEY" "$member_id" >/dev/null || return
    output=$(run_etcdctl member promote "$member_id" 2>&1) && return
    log_message "cannot promote etcd member $local_address yet: ${output##*$'\n'}"
    # After any other error, the promotion may still be applied.
    [[ $output == *"in sync with leader"* ]] || is_promotion_unknown=true
    $is_promotion_unknown || run_etcdctl del "$PROMOTION_KEY" >/dev/null
    return 1
}

# Returns once this member votes or must rejoin. etcd refuses to promote a learner that has not caught up.
promote_local_member() {
    local etcd_endpoint member is_promotion_unknown=false
    while sleep "$ETCD_RETRY_SECONDS"; do
        etcd_endpoint=$(format_etcd_url "$local_address" "$ETCD_CLIENT_PORT_OFFSET")
        # A learner refuses linearizable reads.
        run_etcdctl get health &>/dev/null && break
        etcd_endpoint=$(find_quorum_endpoint) && member=$(describe_local_member) || continue
        if ! $is_new_learner && [[ $member != *false ]]; then
            # The process may have a removed member's ID, in which case etcd does not always exit.
            log_message "restarting etcd member $local_address, which the quorum does not list as voting"
            kill -KILL "$etcd_pid"
            return
        fi
        [[ $member == *true ]] && promote_learner "${member% *}" && break
    done
    log_message "etcd member $local_address is a voter"
}

# Waits until the member may start, and sets `initial_cluster`, `initial_state` and `is_new_learner`.
prepare_etcd_member() {
    local etcd_endpoint address
    initial_cluster= initial_state=new is_new_learner=false
    for address in "${addresses[@]}"; do
        has_role "$address" etcd || continue
        initial_cluster+=${initial_cluster:+,}$address=$(format_etcd_url "$address" "$ETCD_PEER_PORT_OFFSET")
    done
    if [[ -e $bootstrap_marker ]]; then
        # The marker lets an empty member vote, so its removal is durable before the first vote.
        rm "$bootstrap_marker"
        sync "$data_directory"
        if [[ ! -d $etcd_directory/member/wal ]]; then
            log_message "starting a member of a new etcd cluster"
            return
        fi
    fi
    initial_state=existing
    while true; do
        if etcd_endpoint=$(find_quorum_endpoint); then
            log_message "rejoining etcd as a learner"
            register_learner && is_new_learner=true && return
        elif [[ -d $etcd_directory/member/wal ]] && ! $is_disk_restored; then
            log_message "the other etcd members have no quorum; starting from $etcd_directory"
            return
        elif find_two_voter_cluster; then
            log_message "the only other etcd voter holds every entry; starting with an empty log"
            rm -rf "$etcd_directory"
            return
        else
            log_message "waiting for a quorum of the other etcd members; a new cluster needs --bootstrap"
        fi
        sleep "$ETCD_RETRY_SECONDS"
    done
}

exec_etcd() {
    local listen_address=$listen_ip:${local_address#*:} prefix
    local options=(
        --name="$local_address" --data-dir="$etcd_directory"
        --initial-cluster="$initial_cluster" --initial-cluster-state="$initial_state"
        --listen-client-urls="$(format_etcd_url "$listen_address" "$ETCD_CLIENT_PORT_OFFSET")"
        --advertise-client-urls="$(format_etcd_url "$local_address" "$ETCD_CLIENT_PORT_OFFSET")"
        --listen-peer-urls="$(format_etcd_url "$listen_address" "$ETCD_PEER_PORT_OFFSET")"
        --initial-advertise-peer-urls="$peer_url"
        --quota-backend-bytes="$ETCD_QUOTA_BYTES" --snapshot-count=10000
        --pre-vote --enable-grpc-gateway=false --logger=zap
        # The check refuses a new learner while any voter is down. A learner cannot affect the quorum.
        --strict-reconfig-check=false
    )
    $is_insecure || for prefix in -- --peer-; do
        options+=("${prefix}client-cert-auth" "${prefix}trusted-ca-file=$ca_path")
        options+=("${prefix}cert-file=$certificate_path" "${prefix}key-file=$key_path")
    done
    # At level warn, etcd logs a line for every hedged read that a node cancels.
    ETCD_LOG_LEVEL=${ETCD_LOG_LEVEL:-error} exec etcd "${options[@]}"
}

# Hands the leadership to the member with the longest log. Fails unless this member was the leader.
# It starts only etcdctl, which has run before: loading another program would wait for the slow disk.
transfer_leadership() {
    local etcd_endpoint local_url line output successor= max_index=0
    # URL, ID, fields that differ between versions, is leader, is learner, term, index.
    local voter_pattern='^([^,]+), ([0-9a-f]+), .*, (true|false), false, [0-9]+, ([0-9]+)'
    local_url=$(format_etcd_url "$local_address" "$ETCD_CLIENT_PORT_OFFSET")
    while read -r line; do
        [[ $line =~ $voter_pattern && ${BASH_REMATCH[1]} != "$local_url" ]] || continue
        [[ ${BASH_REMATCH[3]} == false ]] || return
        ((BASH_REMATCH[4] <= max_index)) || successor=${BASH_REMATCH[2]} max_index=${BASH_REMATCH[4]}
    done < <(run_etcdctl --dial-timeout=1s --command-timeout=1s endpoint status 2>/dev/null)
    [[ $successor ]] || return
    etcd_endpoint=$local_url
    output=$(run_etcdctl --command-timeout=10s move-leader "$successor" 2>&1) && return
    log_message "cannot transfer the etcd leadership to $successor: ${output##*$'\n'}"
    return 1
}

# Every request waits for the leader's disk, and etcd keeps a leader as long as it sends heartbeats.
monitor_disk_latency() {
    local probe is_slow
    while sleep "$ETCD_RETRY_SECONDS"; do
        exec {probe}< <(for _ in 1 2; do
            dd if=/dev/zero of="$data_directory/disk-probe" count=1 conv=fdatasync 2>/dev/null
        done)
        # `read` returns 1 when the probe ends, and more than 128 on a timeout.
        read -r -t "$DISK_PROBE_TIMEOUT_SECONDS" -u "$probe" || is_slow=$(($? > 128))
        if ((is_slow)) && transfer_leadership; then
            log_message "transferred the etcd leadership, because the disk of $data_directory is slow"
            sleep "$LEADERSHIP_TRANSFER_INTERVAL_SECONDS"
        fi
        read -r -u "$probe" || exec {probe}<&-
    done
}

# Restarts etcd whenever it exits, because a corrupted or removed member recovers by rejoining.
supervise_etcd_member() {
    local etcd_directory=$data_directory/etcd bootstrap_marker=$data_directory/bootstrap
    local peer_url initial_cluster initial_state is_new_learner etcd_pid
    peer_url=$(format_etcd_url "$local_address" "$ETCD_PEER_PORT_OFFSET")
    stop_jobs_on_exit
    ! $is_bootstrap || touch "$bootstrap_marker"
    while true; do
        prepare_etcd_member
        is_disk_restored=false
        exec_etcd &
        etcd_pid=$!
        promote_local_member &
        monitor_disk_latency &
        wait "$etcd_pid" || log_message "etcd exited with status $?"
        stop_jobs
        sleep "$ETCD_RETRY_SECONDS"
    done
}
