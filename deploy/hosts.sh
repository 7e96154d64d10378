# shellcheck shell=bash
# Reads a hosts file. Each line is `HOST[:PORT] ROLE[,ROLE...] [NODE_OPTION...]`.

readonly DEFAULT_PORT=7400
# The node uses PORT and PORT + 1.
readonly ETCD_CLIENT_PORT_OFFSET=2
readonly ETCD_PEER_PORT_OFFSET=3

# `addresses` has each HOST:PORT in file order. It is the key of the two maps.
declare -a addresses=()
declare -A roles_by_address=() options_by_address=()

log_message() {
    printf '%(%FT%T%z)T %s\n' -1 "$*" >&2 || true
}

exit_with_error() {
    echo "error: $*" >&2
    exit 2
}

read_hosts_file() {
    local path=$1 line line_number=0 address roles options
    local role='(etcd|coordinator|search|fetch)'
    [[ -r $path ]] || exit_with_error "cannot read the hosts file '$path'"
    while IFS= read -r line || [[ $line ]]; do
        line_number=$((line_number + 1))
        [[ ${line%%#*} =~ ([^[:space:]]+)[[:space:]]*([^[:space:]]*)(.*) ]] || continue
        address=${BASH_REMATCH[1]} roles=${BASH_REMATCH[2]} options=${BASH_REMATCH[3]}
        [[ $address == *:* ]] || address+=:$DEFAULT_PORT
        [[ $address =~ ^[[:alnum:]][[:alnum:].-]*:[1-9][0-9]{0,4}$ ]] ||
            exit_with_error "$path:$line_number: '$address' is not HOST[:PORT]"
        [[ $roles =~ ^$role(,$role)*$ ]] ||
            exit_with_error "$path:$line_number: '$roles' is not a comma-separated list of $role"
        [[ ! ${roles_by_address[$address]-} ]] ||
            exit_with_error "$path:$line_number: $address is listed twice"
        addresses+=("$address")
        roles_by_address[$address]=$roles
        options_by_address[$address]=$options
    done <"$path"
}

has_role() {
    local address=$1 role=$2
    [[ ,${roles_by_address[$address]}, == *,$role,* ]]
}

# Prints `PREFIXHOST:PORT,...` for the hosts with `role`, with `port_offset` added to each port.
join_addresses() {
    local role=$1 prefix=$2 port_offset=$3 address list=
    for address in "${addresses[@]}"; do
        has_role "$address" "$role" || continue
        list+=,$prefix${address%:*}:$((${address#*:} + port_offset))
    done
    echo "${list#,}"
}
