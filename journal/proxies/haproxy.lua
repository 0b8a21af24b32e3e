-- What haproxy.cfg can't say by itself. Each of HAProxy's threads has its own copy.

-- The present time.
-- HAProxy reads its clock once in each pass of its loop, so a pause inside a pass does not show. The kernel's uptime
-- is the only other clock within reach. It moves in steps of 10 ms.

local uptime

local function open_uptime()
    uptime = io.open("/proc/uptime")
    return uptime and uptime:setvbuf("no")
end

local function uptime_ms()
    uptime:seek("set")
    return math.floor(tonumber(uptime:read(16):match("^%S+")) * 1000)
end

assert(open_uptime())
local loaded_at = uptime_ms()
uptime:close()
uptime = nil

-- Moves with HAProxy's passes, but leaves out some pauses of the whole process.
local function pass_ms()
    local now = core.now()
    return now.sec * 1000 + now.usec // 1000
end

-- When the machine started, by the wall clock. A pause makes a measure too early, so the greatest of the last two
-- spells counts.
local SPELL_MS = 500
local boot, earlier_boot, spell_ends

-- Only a worker runs tasks. A master process would keep the file open through every reload.
core.register_task(function()
    if open_uptime() then
        boot, spell_ends = pass_ms() - uptime_ms(), 0
    else
        core.Alert("Can't open /proc/uptime, so a pause may let late bids through. Mount /proc in HAProxy's chroot.")
    end
end)

local function now_ms(pass_began_ms)
    if not boot then
        return tonumber(pass_began_ms)
    end
    local up = uptime_ms()
    if up >= spell_ends then
        earlier_boot, boot, spell_ends = boot, 0, up + SPELL_MS
    end
    boot = math.max(boot, tonumber(pass_began_ms) - up)
    return math.max(boot, earlier_boot) + up
end

core.register_converters("now_ms", now_ms)

-- The time up to which this thread has read its sockets. It does for one thread what proc.awake does for all.

local STEP_MS, MOST_LATE_TICKS = 10, 1000

-- Returns a function that says how far that is behind the given clock, and the last ticks that found it over a step behind.
local function lag_by(clock)
    local awake, late_ticks = clock(), {}
    core.register_task(function()
        local ticks = { awake, awake, awake, awake }
        while true do
            local now = clock()
            if now - awake > STEP_MS then
                table.insert(late_ticks, 1, { at = now, awake = awake })
                late_ticks[MOST_LATE_TICKS + 1] = nil
            end
            table.insert(ticks, now)
            awake = math.min(math.max(awake + STEP_MS, table.remove(ticks, 1)), now)
            core.msleep(3)
        end
    end)
    return function()
        return clock() - awake
    end, late_ticks
end

-- The first is exact, and the second sees every pause.
local lag_by_passes = lag_by(pass_ms)
local lag_by_uptime, late_ticks = lag_by(function()
    return uptime and uptime_ms() or loaded_at
end)

local function thread_lag_ms()
    return math.max(lag_by_passes(), lag_by_uptime() - STEP_MS)
end

core.register_converters("thread_awake_ms", function(pass_began_ms)
    return tonumber(pass_began_ms) - thread_lag_ms()
end)

-- The same, as it was when this thread read the request's first byte.
core.register_fetches("thread_awake_then_ms", function(txn)
    local began = txn:get_var("txn.began")
    if not boot then
        return began
    end
    local age = now_ms(txn.f:date(0, "ms")) - began
    local read_at, lag = uptime_ms() - age, 0
    for _, tick in ipairs(late_ticks) do
        if tick.at < read_at - STEP_MS then
            break
        end
        lag = math.max(lag, read_at - tick.awake)
    end
    return began - lag
end)

-- The first byte of a request on a connection that has had an answer.
-- HAProxy times the idle spell by its passes. That gives a time of day only if no pause has been left out since.

local ROUNDING_MS = 2
-- What is read this soon after a pause may have come during it.
local CATCHING_UP_MS = 50
-- How far the wall clock is ahead of the passes, and the pass in which this thread first saw that.
local left_out, left_out_since = math.huge, 0

core.register_converters("pass_ms", pass_ms)

-- Returns 0 if it can't tell.
core.register_fetches("first_byte_ms", function(txn)
    local pass = pass_ms()
    local ahead = txn.f:date(0, "ms") - pass
    if math.abs(ahead - left_out) > ROUNDING_MS then
        left_out, left_out_since = ahead, pass
    end
    local first_byte = txn:get_var("sess.answered_pass") + txn:get_var("txn.idle")
    -- If it has only just been read, `awake` still shows any pause.
    local is_new = pass - first_byte <= ROUNDING_MS
    return (is_new or first_byte > left_out_since + CATCHING_UP_MS) and first_byte + ahead or 0
end)

-- Notices whose senders left.
-- HAProxy's HTTP side drops what it has read from a connection that fails. So a filter on the relay in front of it
-- notes each request line, and strikes it off when its answer passes. Those that remain at the end are sent again.
-- A notice is all in its URL, and is safe to repeat.

local HTTP_SIDE = os.getenv("TAMBERLANE_INSIDE") .. ".http"
local GROUPS = { "notices", "notices_elsewhere", "notices_to_spool", "notices_to_memory" }
local LONGEST_LINE = 65536
local NEARLY_FULL_BYTES = 64000
local LONGEST_NOTICE = 16384
-- More than fits in the buffers between the relay and the HTTP side, so only a body that mimics requests gets there.
local MOST_NOTED_BYTES = 1 << 20
local MOST_WAITING_BYTES = 64 << 20
local COURIERS = 64
local MOST_FAILURES = 5
-- HAProxy ends a connection with one of these when no bidder answered: with 400 if the sender had closed.
local OWN_ERRORS = { ["400"] = true, ["502"] = true, ["504"] = true }

local function is_stopping()
    return core.get_info().Stopping == 1
end

-- A stopping HAProxy can't pass a notice on to the next group, and answers 503 as a bidder that has spooled it does.
local function may_be_dead_end(status)
    return status == "503" and is_stopping()
end

-- The relays that have ended with requests unanswered, in a queue.
local waiting, first, last, waiting_bytes = {}, 1, 0, 0

local function enqueue(relay)
    last = last + 1
    waiting[last] = relay
    waiting_bytes = waiting_bytes + relay.bytes
end

local function dequeue()
    local relay = waiting[first]
    waiting[first], first = nil, first + 1
    waiting_bytes = waiting_bytes - relay.bytes
    return relay
end

local function size_of(target)
    return #target + 64
end

core.register_fetches("percent_full", function()
    local info = core.get_info()
    return 100 * info.CurrConns // info.Maxconn
end)

-- A full buffer takes no more either.
core.register_fetches("has_closed", function(txn)
    return not txn.req:may_recv() and txn.req:input() < NEARLY_FULL_BYTES and 1 or 0
end)

local Relay = { id = "relay", flags = 0 }
Relay.__index = Relay

function Relay:new()
    local state = { targets = {}, asked = 0, answered = 0, bytes = 0, unfinished = {}, body_left = 0, open_channels = 0 }
    state.waited_ms = 0
    return setmetatable(state, Relay)
end

function Relay:note_request(line)
    -- After a body, a request starts in mid-line.
    local target = line:match("%u (%S+) HTTP/1%.%d\r?$")
    if target then
        self:note_target(target)
    end
end

function Relay:note_target(target)
    if self.bytes < MOST_NOTED_BYTES then
        self.asked = self.asked + 1
        self.targets[self.asked] = target
        self.bytes = self.bytes + size_of(target)
    end
end

function Relay:strike_off()
    self.answered = self.answered + 1
    self.bytes = self.bytes - size_of(self.targets[self.answered])
    self.targets[self.answered] = nil
end

function Relay:note_answer(line)
    local status = self.answered < self.asked and line:match("HTTP/1%.%d ([2-5]%d%d) [%a -]*\r$")
    if status then
        self.last_failed = (OWN_ERRORS[status] or may_be_dead_end(status)) and self.targets[self.answered + 1]
        self:strike_off()
    end
end

-- The oldest notice that has had no answer.
function Relay:next_notice()
    while self.answered < self.asked do
        local target = self.targets[self.answered + 1]
        if #target <= LONGEST_NOTICE and (target:find("/win/", 1, true) or target:find("/loss/", 1, true)) then
            return target
        end
        self:strike_off()
    end
end

function Relay:start_analyze(_, channel)
    self.open_channels = self.open_channels + 1
    filter.register_data_filter(self, channel)
end

function Relay:read_lines(bytes, note)
    local text, from = (self.unfinished[note] or "") .. bytes, 1
    for to in text:gmatch("()\n") do
        note(self, text:sub(from, to - 1))
        from = to + 1
    end
    self.unfinished[note] = text:sub(math.max(from, #text - LONGEST_LINE))
end

-- Turns each late bid into a no-bid, and takes the deadline off the others. The bytes begin with the rest of a bid's
-- body, if `body_left` is above 0. Returns what to send, what is no bid's body, the first deadline that is still to
-- be met, and the last two arguments for the bytes that follow.
local function without_late_bids(bytes, now, body_left, is_late)
    local kept, heads, due, from = {}, {}, math.huge, 1
    while true do
        local body = math.min(body_left, #bytes - from + 1)
        kept[#kept + 1] = is_late and "" or bytes:sub(from, from + body - 1)
        from, body_left = from + body, body_left - body
        local start, stop, head = bytes:find("(HTTP/1%.%d 200 %a*\r\n.-\r\n)\r\n", from)
        heads[#heads + 1] = bytes:sub(from, stop)
        if not start then
            return table.concat(kept) .. bytes:sub(from), table.concat(heads), due, body_left, is_late
        end
        kept[#kept + 1] = bytes:sub(from, start - 1)
        from = stop + 1
        local deadline = tonumber(head:match("\ntamberlane%-deadline: (%d+)"))
        body_left = deadline and tonumber(head:match("\ncontent%-length: (%d+)")) or 0
        is_late = deadline and deadline < now
        if is_late then
            kept[#kept + 1] = "HTTP/1.1 204 No Content\r\n" .. (head:match("\n(connection: .-\n)") or "") .. "\r\n"
        else
            kept[#kept + 1] = head:gsub("tamberlane%-deadline: %d+\r\n", "") .. "\r\n"
            due = math.min(due, deadline or due)
        end
    end
end

-- Bid requests may follow a notice, and a pause may come between the HTTP side and the relay, or in the relay.
-- So the clock is read again once the answers are ready, and the rest of a timely bid passes untouched.
function Relay:pass_answers(txn, channel)
    local size, body_left, is_late = channel:input(), self.body_left, self.is_late
    if size == 0 or size <= body_left and not is_late then
        self.body_left = body_left - size
        return
    end
    local bytes, now = channel:data(), 0
    repeat
        local timely, heads, due
        timely, heads, due, self.body_left, self.is_late = without_late_bids(bytes, now, body_left, is_late)
        if now == 0 then
            self:read_lines(heads, self.note_answer)
        end
        if timely ~= bytes then
            channel:set(timely)
        end
        now = due < math.huge and now_ms(txn.f:date(0, "ms")) + self.waited_ms or now
    until now <= due
    if self.answered == self.asked then
        self.waited_ms = 0
    end
end

function Relay:tcp_payload(txn, channel)
    if channel:is_resp() then
        self:pass_answers(txn, channel)
    elseif channel:input() > 0 then
        -- The HTTP side may run on another thread, and can't see how long these bytes waited for this one.
        self.waited_ms = math.max(self.waited_ms, thread_lag_ms())
        self:read_lines(channel:data(), self.note_request)
    end
end

function Relay:note_unsent(txn)
    self:read_lines(txn.sf:req_payload(0, 0), self.note_request)
end

function Relay:leave_to_couriers()
    if self.last_failed then
        self.targets[self.answered], self.answered = self.last_failed, self.answered - 1
        self.bytes = self.bytes + size_of(self.last_failed)
    end
    if waiting_bytes < MOST_WAITING_BYTES and self:next_notice() then
        self.unfinished, self.failures, self.has_couriers = {}, 0, true
        enqueue(self)
    end
end

function Relay:end_channel(txn, channel)
    if not channel:is_resp() then
        -- What came together with a reset has not been passed on.
        self:note_unsent(txn)
    end
    self.open_channels = self.open_channels - 1
    if self.open_channels == 0 then
        self:leave_to_couriers()
    end
end

-- A stopping HAProxy exits once it has no connection. A busy courier has one, but those that sleep don't, so the
-- relay stays until they have done.
function Relay:end_analyze(txn, channel)
    if self.open_channels > 0 then
        self:end_channel(txn, channel)
    end
    if self.has_couriers and is_stopping() then
        filter.wake_time(100)
        return filter.WAIT
    end
    return filter.CONTINUE
end

core.register_action("send_later", { "tcp-req" }, function(txn)
    local relay = Relay:new()
    relay:note_unsent(txn)
    relay:leave_to_couriers()
end)

core.register_converters("send_again", function(target)
    local relay = Relay:new()
    relay:note_target(target)
    relay:leave_to_couriers()
    return target
end)

-- Sends on the notices that were read together with a connection's first request.
-- This is no converter, as one would get the bytes only up to the first zero.
core.register_fetches("send_rest", function(txn)
    local start = txn:get_var("txn.start")
    local _, first_ends = start:find(" HTTP/1.", 1, true)
    -- A bid's deadline has been checked by now, so a lone request is not read line by line.
    if first_ends and start:find(" HTTP/1.", first_ends, true) then
        local relay = Relay:new()
        relay:read_lines(start:sub(first_ends), relay.note_request)
        relay:leave_to_couriers()
    end
    return ""
end)

core.register_filter("relay", Relay, function(class)
    return class
end)

-- HAProxy 2.6 spins, and then aborts, if a Lua socket holds an answer that nobody reads. So a task has only one socket.
local function status_from(address, target, patience_s)
    local socket = core.tcp()
    socket:settimeout(patience_s)
    local answer = socket:connect(address)
        and socket:send("GET " .. target .. " HTTP/1.1\r\nHost: balancer\r\nConnection: close\r\n\r\n")
        and socket:receive(#"HTTP/1.1 200")
    socket:close()
    return answer and answer:sub(-3)
end

-- A soft stop closes the HTTP side, and the notice then goes straight to a bidder.
local function is_answered(target)
    local status = status_from(HTTP_SIDE, target, 60)
    if status and not may_be_dead_end(status) then
        return true
    end
    for _, group in ipairs(GROUPS) do
        for _, server in pairs(core.backends[group].servers) do
            local state = server:get_stats()
            if state.bck == 0 and state.status:find("^UP") and status_from(server:get_addr(), target, 10) then
                return true
            end
        end
    end
end

-- Senders take turns, with one notice each, so one that left many behind takes no more than if it had stayed.
for courier = 1, COURIERS do
    core.register_task(function()
        while true do
            while first > last do
                core.msleep(100 + 3 * courier)
            end
            local relay = dequeue()
            if is_answered(relay:next_notice()) then
                relay:strike_off()
            else
                relay.failures = relay.failures + 1
                core.msleep(1000)
            end
            if relay.failures < MOST_FAILURES and relay:next_notice() then
                enqueue(relay)
            else
                relay.has_couriers = false
            end
        end
    end)
end
