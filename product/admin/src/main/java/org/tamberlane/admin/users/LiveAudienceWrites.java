package org.tamberlane.admin.users;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import org.tamberlane.admin.campaigns.CapLengths;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.command.Durations;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;

/** Makes live audiences, and adds to them. */
record LiveAudienceWrites(Shards shards, UserShard home, AudienceView view, AdditionPace pace) {
    private static final int MOST_IDS = 100_000;
    private static final int MAX_MIB = 64;
    private static final int SHORT_FILE_BYTES = 16 << 10;
    private static final Duration SHORTEST_TTL = Duration.ofSeconds(10);

    private record Asked(String advertiser, Duration ttl) {}

    /** A token that is limited to some advertisers has only their live audiences. */
    static boolean isOpenTo(Advertisers advertisers, UserBook users, String id) {
        return advertisers.includes(
                users.liveListOf(id).map(LiveList::advertiser).orElse(""));
    }

    void set(Call call) throws IOException {
        String id = new Value(TextNode.valueOf(call.id()), "id").id();
        ObjectNode json = call.json();
        home.beginWrite(call);
        requireOpen(call);
        Asked asked = new Value(json, "")
                .object(fields ->
                        new Asked(fields.required("advertiser").line(), ttlOf(fields.required("member_ttl"))));
        call.advertisers().require(asked.advertiser);
        if (!home.read(state -> state.timeline().hasRevision(Format.LIVE_AUDIENCES_REVISION))) {
            throw new Problem(Problem.Status.CONFLICT, "live audiences need `ledger upgrade` first");
        }
        long fingerprint = home.hasher().fingerprint();
        var _ = home.nowMillis();
        long key = call.write().key(TextNode.valueOf("live audience " + id + " " + asked));
        if (!home.read(state -> state.knowsKey(key)) && !isRepeat(call, asked, fingerprint)) {
            requireSettable(call, asked);
            long version = call.write().version().basedOn(versionOf(id));
            long list = Profile.keyOf(UUID.randomUUID().toString());
            if (!home.commit(
                    call,
                    version,
                    key,
                    conditions -> new UserCommand.SetLiveAudience(
                            id, list, asked.advertiser, asked.ttl.toMillis(), fingerprint, conditions))) {
                requireSettable(call, asked);
                throw new Problem(Problem.Status.CONFLICT, "another call changed this audience meanwhile");
            }
            if (call.advertisers().isLimited()) {
                withdrawIfNamedByOthers(call, list);
            }
        }
        view.sendLatest(call);
    }

    void add(Call call) throws IOException {
        home.beginWrite(call);
        requireOpen(call);
        Audience audience =
                home.read(state -> state.users().audience(call.id())).orElseThrow(() -> UserRoutes.absent(call));
        if (!home.read(state -> state.users().live().ofList(audience.list()) != null)) {
            throw uploaded(call);
        }
        requireOpen(call); // It may have been another's by then.
        IdFile.requireText(call);
        IdFile.IdType type =
                call.query().choice("id_type", IdFile.IdType.values()).orElse(null);
        UserHasher hasher = home.hasher();
        if (hasher.fingerprint() != audience.fingerprint()) {
            throw new Problem(Problem.Status.CONFLICT, "it was made under another user key, so PUT it again first");
        }
        long beganMillis = home.dateOfNewList();
        boolean isShort = call.declaredBytes().orElse(Long.MAX_VALUE) <= SHORT_FILE_BYTES;
        call.ticket().moveTo(isShort ? Lane.SMALL_ADDITIONS : Lane.ADDITIONS, 0);
        LongArrayList users =
                IdFile.read(call.body(MAX_MIB), hasher, type, MOST_IDS).users();
        if (home.read(state -> state.userEdits().erasureMark()) > 0) {
            // If it is late, it could add a user again who was erased after it was sent.
            call.write().requireWaiting();
        }
        long version = call.write().version().basedOn(versionOf(call.id()));
        boolean mindsErasures =
                call.write().version().names(version) && !call.write().namesFence();
        int added = 0;
        for (long[] page : pagesOf(users, call.id())) {
            // The books remember each key for minutes, which would be too long for all calls.
            long key = call.write().isKeyed()
                    ? call.write()
                            .key("additions %d %d"
                                    .formatted(
                                            audience.list(), LongStream.of(page).sum()))
                    : Command.NO_KEY;
            long nonce = key == Command.NO_KEY ? EditKeys.fresh() : Command.NO_KEY;
            requireRoom(audience.list(), added);
            var members = new Members(audience.list(), beganMillis, 0, home.withoutErased(page, call));
            if (!home.commit(
                    call,
                    version,
                    key,
                    conditions ->
                            new UserCommand.AddToAudience(call.id(), members, conditions, nonce, mindsErasures))) {
                home.requireVersion(call);
                throw new UnavailableException(
                        "the audience was removed meanwhile, or the ledger awaits the time, so some ids are not added");
            }
            added += page.length;
            pace.afterAdding(page.length);
        }
        view.sendLatest(call);
    }

    /** So that no entry of the log keeps wins waiting. Any that an erasure may make stale go first, so that a refusal adds nobody. */
    private List<long[]> pagesOf(LongArrayList users, String id) {
        Deque<long[]> pages = new ArrayDeque<>();
        for (int from = 0; from == 0 || from < users.size(); from += Members.MOST) {
            long[] page = users.subList(from, Math.min(from + Members.MOST, users.size()))
                    .toLongArray();
            if (home.read(state -> state.userEdits().isErasedSinceVersion(id, page))) {
                pages.addFirst(page);
            } else {
                pages.addLast(page);
            }
        }
        return List.copyOf(pages);
    }

    private void requireRoom(long list, int added) {
        List<String> full =
                view.stores().regionsWith(shortage -> shortage.full().contains(list));
        if (!full.isEmpty()) {
            throw new Problem(
                    Problem.Status.FULL,
                    "the store of %s has no room for more of this audience, which got %,d of these ids; give that store more memory, or delete an audience"
                            .formatted(String.join(", ", full), added));
        }
    }

    /** Whether its version is stale, and the audience is as it asks. Any other write is committed, so that it fences earlier ones. */
    private boolean isRepeat(Call call, Asked asked, long fingerprint) {
        return home.read(state -> !call.write().version().allows(state.users().versionOf(call.id()))
                && state.users()
                        .audience(call.id())
                        .filter(audience -> audience.fingerprint() == fingerprint)
                        .flatMap(_ -> state.users().liveListOf(call.id()))
                        .filter(list ->
                                list.advertiser().equals(asked.advertiser) && list.ttlMillis() == asked.ttl.toMillis())
                        .isPresent());
    }

    private void requireSettable(Call call, Asked asked) {
        requireOpen(call);
        home.requireVersion(call);
        Optional<String> owner =
                home.read(state -> state.users().liveListOf(call.id()).map(LiveList::advertiser));
        if (owner.isPresent()) {
            if (!owner.get().equals(asked.advertiser)) {
                throw new Problem(Problem.Status.CONFLICT, "advertiser cannot change; it is '" + owner.get() + "'")
                        .about("advertiser");
            }
        } else if (exists(call.id())) {
            throw uploaded(call);
        } else if (home.read(state -> state.users().audiences().size()) >= UserBook.MOST_AUDIENCES) {
            throw new Problem(
                    Problem.Status.FULL,
                    "the ledger holds %,d audiences at most; delete one first".formatted(UserBook.MOST_AUDIENCES));
        } else if (call.advertisers().isLimited()) {
            requireUnnamedByOthers(call);
        }
    }

    /** No commit spans the shards, so only a look after this one sees every campaign that came before it. */
    private void withdrawIfNamedByOthers(Call call, long newList) {
        if (!home.read(state -> state.users().live().ofList(newList) != null)) {
            return;
        }
        try {
            requireUnnamedByOthers(call);
        } catch (Problem | UnavailableException e) {
            var _ = home.submit(new UserCommand.RemoveAudience(call.id(), newList, Conditions.NONE));
            throw e;
        }
    }

    private void requireUnnamedByOthers(Call call) {
        shards.catchUpOrRefuse(call.seen());
        shards.all().forEach(shard -> requireUnnamedByOthers(call, shard));
    }

    /** Whoever makes an audience decides whom the campaigns that already name it target or block. */
    private static void requireUnnamedByOthers(Call call, Shard shard) {
        var campaigns = shard.read(books -> List.copyOf(books.state().campaigns()));
        Shards.readEach(shard, campaigns.iterator(), (_, book) -> {
            if (!book.isDeleted() && !call.advertisers().includes(book.terms().advertiser())) {
                UserRules rules = CampaignCodec.decodeUserRules(book.packed().offer());
                if (rules.audiences().contains(call.id())
                        || rules.blockedAudiences().contains(call.id())) {
                    call.advertisers().require(book.terms().advertiser());
                }
            }
        });
    }

    private void requireOpen(Call call) {
        if (exists(call.id()) && !home.read(state -> isOpenTo(call.advertisers(), state.users(), call.id()))) {
            call.advertisers().require("");
        }
    }

    private Duration ttlOf(Value value) {
        Duration ttl = Durations.parse(value.matching(FrequencyCap.DURATION, "a time such as 30d"));
        Duration retention = CapLengths.retentionOf(home.shard());
        if (ttl.compareTo(SHORTEST_TTL) < 0 || ttl.compareTo(retention) > 0) {
            throw value.mustBe("from 10s to the fleet's win_retention of " + retention.toHours() + "h");
        }
        return ttl;
    }

    private boolean exists(String id) {
        return home.read(state -> state.users().audience(id).isPresent());
    }

    private long versionOf(String id) {
        return home.read(state -> state.users().versionOf(id));
    }

    private static Problem uploaded(Call call) {
        return new Problem(
                Problem.Status.CONFLICT,
                "'" + call.id()
                        + "' is an uploaded list, which takes no additions; upload it whole, or delete it first");
    }
}
