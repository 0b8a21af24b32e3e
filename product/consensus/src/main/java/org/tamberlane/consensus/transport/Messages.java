package org.tamberlane.consensus.transport;

import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.tamberlane.consensus.gate.Position;
import org.tamberlane.consensus.gate.Testimony;
import org.tamberlane.consensus.storage.Replacements.Replacement;

/**
 * The gate's messages, in Ratis's own envelopes so that they need no transport of their own. A probe is a pre-vote for
 * an impossible term, with the fence in place of the last entry's term. Its answer reuses {@code success} for "I am a
 * witness" and {@code shouldShutdown} for "I lead". Ratis sees neither.
 */
final class Messages {
    /** Doubles as the version of the probe: another form would take another negative term. */
    private static final long PROBE_TERM = -1;

    /** Of a testimony, far past Ratis's own fields. */
    private static final int MEMBERS_FIELD = 1_000;

    /** Set in the answer to a probe or a heartbeat by a replica that is not whole. */
    private static final int LACKING_FIELD = 1_001;

    /** Of a probe or its answer: the two names of a replacement that has begun. */
    private static final int REPLACEMENT_FIELD = 1_002;

    private static final UnknownFieldSet LACKING = UnknownFieldSet.newBuilder()
            .addField(
                    LACKING_FIELD,
                    UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private Messages() {}

    static RequestVoteRequestProto probe(RaftPeerId from, RaftPeerId to, RaftGroupId group, long fenceTerm) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(request(from, to, group))
                .setPreVote(true)
                .setCandidateTerm(PROBE_TERM)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(fenceTerm))
                .build();
    }

    static boolean isProbe(RequestVoteRequestProto request) {
        return request.getCandidateTerm() == PROBE_TERM;
    }

    static long fenceTerm(RequestVoteRequestProto probe) {
        return probe.getCandidateLastEntry().getTerm();
    }

    static RequestVoteRequestProto withReplacement(RequestVoteRequestProto probe, Replacement begun) {
        return probe.toBuilder().mergeUnknownFields(field(begun)).build();
    }

    static RequestVoteReplyProto withReplacement(RequestVoteReplyProto answer, Replacement begun) {
        return answer.toBuilder().mergeUnknownFields(field(begun)).build();
    }

    static Optional<Replacement> replacement(Message probeOrAnswer) {
        return nameLists(probeOrAnswer.getUnknownFields(), REPLACEMENT_FIELD).stream()
                .findFirst()
                .map(names -> new Replacement(names.getFirst(), names.getLast()));
    }

    /** One that is no witness describes its log all the same. */
    static RequestVoteReplyProto answer(
            RequestVoteRequestProto probe, Testimony testimony, boolean isWitness, boolean isWhole) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(replyTo(probe.getServerRequest()).setSuccess(isWitness))
                .setTerm(testimony.term())
                .setLastEntry(entry(testimony.last()))
                .setShouldShutdown(testimony.leads())
                .setUnknownFields(field(MEMBERS_FIELD, testimony.memberLists()))
                .mergeUnknownFields(wholeness(isWhole))
                .build();
    }

    static Testimony testimony(RequestVoteReplyProto answer) {
        List<List<String>> lists = nameLists(answer.getUnknownFields(), MEMBERS_FIELD);
        return new Testimony(answer.getTerm(), position(answer.getLastEntry()), answer.getShouldShutdown(), lists);
    }

    static boolean isFromWholeReplica(Message answer) {
        return !answer.getUnknownFields().hasField(LACKING_FIELD);
    }

    static RequestVoteReplyProto refusal(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(replyTo(request.getServerRequest()))
                .setTerm(term)
                .build();
    }

    static RequestVoteReplyProto preVote(RequestVoteRequestProto request, boolean granted, long term, Position last) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(replyTo(request.getServerRequest()).setSuccess(granted))
                .setTerm(term)
                .setLastEntry(entry(last))
                .build();
    }

    static AppendEntriesReplyProto notLeader(AppendEntriesRequestProto request, long term) {
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(replyTo(request.getServerRequest()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(term)
                .setMatchIndex(Position.EMPTY.index())
                .setIsHearbeat(request.getEntriesCount() == 0)
                .build();
    }

    /** Turns an answer into word that a later term has begun. */
    static AppendEntriesReplyProto withdrawn(AppendEntriesReplyProto reply, long term) {
        return reply.toBuilder()
                .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(term)
                .setMatchIndex(Position.EMPTY.index())
                .build();
    }

    static ReadIndexReplyProto withdrawn(ReadIndexReplyProto reply) {
        return reply.toBuilder()
                .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
                .build();
    }

    /** The answer to a heartbeat has no use for a match index, so it says how much the follower has applied. */
    static AppendEntriesReplyProto withProgress(AppendEntriesReplyProto heartbeat, long appliedIndex, boolean isWhole) {
        return heartbeat.toBuilder()
                .setMatchIndex(appliedIndex)
                .setUnknownFields(wholeness(isWhole))
                .build();
    }

    static long appliedIndex(AppendEntriesReplyProto heartbeat) {
        return heartbeat.getMatchIndex();
    }

    static AppendEntriesRequestProto blankAppend(RaftGroupMemberId leader, RaftPeerId follower, long term) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request(leader.getPeerId(), follower, leader.getGroupId()))
                .setLeaderTerm(term)
                .build();
    }

    /**
     * Lowers a request's commit index to the last entry that it shows the two logs to share. Ratis takes "no previous
     * entry" for entry 0, so a follower would commit an entry of its own that the leader is about to replace.
     */
    static AppendEntriesRequestProto committingOnlyWhatMatches(AppendEntriesRequestProto request) {
        long matched = request.getEntriesCount() > 0
                ? request.getEntriesList().getLast().getIndex()
                : position(request.getPreviousLog()).index();
        return request.getLeaderCommit() <= matched
                ? request
                : request.toBuilder().setLeaderCommit(matched).build();
    }

    static StartLeaderElectionRequestProto handOver(RaftPeerId from, RaftPeerId to, RaftGroupId group, Position last) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(request(from, to, group))
                .setLeaderLastEntry(entry(last))
                .build();
    }

    static Position position(TermIndexProto entry) {
        return entry.getTerm() == 0 ? Position.EMPTY : new Position(entry.getTerm(), entry.getIndex());
    }

    private static UnknownFieldSet wholeness(boolean isWhole) {
        return isWhole ? UnknownFieldSet.getDefaultInstance() : LACKING;
    }

    private static UnknownFieldSet field(Replacement begun) {
        return field(REPLACEMENT_FIELD, List.of(List.of(begun.leaving(), begun.joining())));
    }

    private static UnknownFieldSet field(int number, List<List<String>> nameLists) {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        nameLists.forEach(names -> field.addLengthDelimited(ByteString.copyFromUtf8(String.join(" ", names))));
        return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
    }

    private static List<List<String>> nameLists(UnknownFieldSet fields, int number) {
        return fields.getField(number).getLengthDelimitedList().stream()
                .map(names -> List.of(names.toStringUtf8().split(" ")))
                .toList();
    }

    private static TermIndexProto.Builder entry(Position position) {
        return TermIndexProto.newBuilder().setTerm(position.term()).setIndex(position.index());
    }

    private static RaftRpcRequestProto.Builder request(RaftPeerId from, RaftPeerId to, RaftGroupId group) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.toByteString())
                .setReplyId(to.toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group.toByteString()));
    }

    private static RaftRpcReplyProto.Builder replyTo(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setRaftGroupId(request.getRaftGroupId())
                .setCallId(request.getCallId());
    }
}
