package org.tamberlane.escrow.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

class WireTest {
    static List<Message> messages() {
        var bid = new Bid(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, "exchange", "créative", "request", "imp");
        return List.of(
                new LeaseMessage.Open(1, -2, "holder", "region"),
                new LeaseMessage.Opened(1, Long.MIN_VALUE, 3),
                new LeaseMessage.Renewal(
                        1, 2, 3, 4, 5, true, List.of(new Report(6, 7, 8, 9, Long.MAX_VALUE, true, 10))),
                new LeaseMessage.Renewal(
                        1,
                        2,
                        3,
                        4,
                        5,
                        false,
                        6,
                        List.of(new Report(7, 8, 9, 10, 11, false, 12)),
                        13,
                        14,
                        true,
                        15,
                        16,
                        new BooksTime(0, 7),
                        new RollCall(-17, true, 18)),
                new LeaseMessage.Reply(
                        1,
                        2,
                        3,
                        new PermitTerms(4, 5, 6, List.of(7)),
                        true,
                        new Stops(false, List.of("a"), List.of("b")),
                        List.of(new Grant(6, 7, 8)),
                        List.of(
                                new Listing(9, 10, 11, 12, false, 13, 14, true, 15, Standing.ONE),
                                new Listing(16, 17, 18, 19, true, 20, 21, false, 22, new Standing(23, 24, 25))),
                        true,
                        new LedgerTerms(
                                3,
                                15,
                                16,
                                17,
                                18,
                                19,
                                22,
                                List.of(new Winless(20, -21, 23, List.of(new Winless.Run(24, -25)))),
                                new BooksTime(26, 34),
                                KeyPins.NONE,
                                new RateTable(27, 28, new TreeMap<>(Map.of(29, 30L, 31, 32L))),
                                33,
                                0)),
                new DefinitionMessage.FetchPiece(1, 2),
                new DefinitionMessage.NextPiece(1, 2, List.of(new ModelPiece(3, "m", 4, 5, new byte[6]))),
                new NoticeMessage.BidsSent(1, -2, 3, List.of(new BidCount(4, 5))),
                new LeaseMessage.Ended(1, 2),
                new DefinitionMessage.FetchDefinitions(1, 2, true),
                new DefinitionMessage.PackedDefinitions(1, 2, 3, new byte[40]),
                new DefinitionMessage.Definitions(1, 2, List.of(new Definition(3, 4, new byte[1_000]))),
                new NoticeMessage.Notices(
                        1, 2, List.of(new Notice(Notice.Kind.UNPRICED_WIN, bid, 12, 13, new TakenBy(14, 15, true)))),
                new NoticeMessage.Claims(
                        1,
                        2,
                        3,
                        List.of(new Claim(new AccountId(4, 5, 6), 7)),
                        BitSet.valueOf(new long[] {8}),
                        9,
                        List.of(new Bid(1, 5, 6, 0, 4, 0, 2, 3, 7, 0, 0, "", "", "", "")),
                        List.of(
                                new ClaimGroup(1, 2, 3, IntList.of(0, 1, 9)),
                                new ClaimGroup(4, 0, Long.MAX_VALUE, IntList.of(5, 70_000)))),
                new NoticeMessage.Claims(
                        1,
                        2,
                        3,
                        List.of(),
                        new BitSet(),
                        0,
                        BidNames.of(
                                List.of(BidNames.bid(5, 6, 1, 4, 5_000, 7, 2), BidNames.bid(5, 6, 1, 4, 5_000, 7, 9))
                                        .iterator(),
                                1),
                        List.of()),
                new NoticeMessage.Receipts(1, 2, List.of(Receipt.GONE, Receipt.SAVED)),
                new QuorumMessage.PermitQuery(1, -2, new FeedPosition(3, 4)),
                new QuorumMessage.PermitVote(
                        1,
                        -2,
                        3,
                        -4,
                        List.of(5),
                        List.of(List.of("a", "b"), List.of("c")),
                        6,
                        QuorumMessage.PermitVote.Route.FORWARDS,
                        7,
                        new Stops(false, List.of("a"), List.of("b")),
                        new LoggedMembers(-1, 8, List.of("c"), true, List.of("c", "d"))),
                new QuorumMessage.Embargo(
                        1,
                        -2,
                        -3,
                        QuorumMessage.Embargo.EVERY_CAMPAIGN,
                        false,
                        null,
                        false,
                        new Stops(false, List.of("a"), List.of("b"))),
                new QuorumMessage.Embargo(1, 2, 3, 4, true, new FeedPosition(5, 6), true, Stops.EVERYTHING),
                new QuorumMessage.EmbargoNoted(
                        1,
                        -2,
                        -3,
                        true,
                        List.of(List.of("a")),
                        -4,
                        true,
                        5,
                        new LoggedMembers(6, 7, List.of("a"), false, List.of("a"))),
                new QuorumMessage.Forward(1, "broker", new DefinitionMessage.FetchDefinitions(1, 2, false)),
                new QuorumMessage.Return(1, "broker", new LeaseMessage.Ended(1, 2)));
    }

    @ParameterizedTest
    @MethodSource("messages")
    void comesBackTheSame(Message message) {
        assertThat(Wire.decode(Wire.encode(message))).usingRecursiveComparison().isEqualTo(message);
    }

    @ParameterizedTest
    @MethodSource("messages")
    void isRefusedWhenCutShortOrExtended(Message message) {
        byte[] bytes = Wire.encode(message);
        for (int length = 0; length <= bytes.length + 1; length++) {
            if (length != bytes.length) {
                byte[] damaged = Arrays.copyOf(bytes, length);
                assertThatThrownBy(() -> Wire.decode(damaged)).isInstanceOf(MalformedException.class);
            }
        }
    }

    @Test
    void aNoteFromFormat6HasNoAge() {
        var out = new WireWriter().header(Format.RECORDS);
        out.record(
                0,
                (note, _) ->
                        note.number(1).number(2).flag(false).number(0).number(3).flag(true));
        var in = new WireReader(out.toBytes());
        in.header("test");

        QuorumMessage.EmbargoNoted read = in.record(note -> QuorumMessage.EmbargoNoted.read(note, 0));
        assertThat(read).isEqualTo(new QuorumMessage.EmbargoNoted(0, 1, 2, false, List.of(), 3, true, 0, null));
    }

    @Test
    void aFollowerPassesNoticesOnAsTheyArePacked() {
        var bid = new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 1_000, 0, 6, "x", "c", "r", "i");
        var wins = new NoticeMessage.Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0)));
        var forward = new QuorumMessage.Forward(0, "broker", wins);

        assertThat(Wire.encode(forward)).endsWith(wins.notices().bytes());
        assertThat(Wire.decode(Wire.encode(forward))).isEqualTo(forward);
    }

    @Test
    void anotherVersionIsRefusedByName() {
        assertThatThrownBy(() -> Wire.decode(new byte[] {99, 0, 9, 1})).hasMessageContaining("message format 99");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 120, 121, 122, 123, 124, 16_376, 16_377, 16_378, 16_379, 3_000_000})
    void aReaderPassesOverFieldsThatWereAddedToARecord(int addedBytes) {
        List<Grant> grants = List.of(new Grant(1, 2, 300), new Grant(4, 5, 600));
        var out = new WireWriter().records(grants, (item, grant) -> {
            Grant.write(item, grant);
            item.bytes(new byte[addedBytes]);
        });
        var in = new WireReader(out.text("next").toBytes());

        assertThat(in.records(Grant::read)).isEqualTo(grants);
        assertThat(in.text()).isEqualTo("next");
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.FIRST, Format.RECORDS})
    void aReaderKnowsThatAnOlderRecordLacksAField(int format) {
        var in = new WireReader(new WireWriter()
                .header(format)
                .records(List.of(1L, 2L), WireWriter::number)
                .toBytes());
        in.header("test");

        assertThat(in.<Long>records(item -> item.number() + (item.more() ? item.number() : 10)))
                .containsExactly(11L, 12L);
    }
}
