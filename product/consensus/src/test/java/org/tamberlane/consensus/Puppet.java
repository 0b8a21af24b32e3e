package org.tamberlane.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.tamberlane.consensus.storage.ShardFolder;

/** Plays a member that is not running, and sends one replica what that member might. Each message has its own stream. */
final class Puppet implements AutoCloseable {
    private final ManagedChannel channel;
    private final RaftRpcRequestProto envelope;
    private final Map<String, String> addresses;

    Puppet(TestCluster cluster, String name, String to) throws IOException {
        channel = cluster.dial(to);
        addresses = cluster.members;
        envelope = RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf(name).toByteString())
                .setReplyId(RaftPeerId.valueOf(to).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(new ShardFolder(cluster.disk(to), 0).groupId()))
                .build();
    }

    /** Each number is an entry of the leader's term. With none, it is a heartbeat. */
    CompletableFuture<AppendEntriesReplyProto> append(long term, TermIndex previous, long committed, int... numbers) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope)
                .setLeaderTerm(term)
                .setLeaderCommit(committed);
        long index = 0;
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
            index = previous.getIndex() + 1;
        }
        for (int number : numbers) {
            ByteString bytes = ShardMachine.entry(
                            term, ByteBuffer.allocate(4).putInt(number).array())
                    .getContent();
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index++)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setClientId(ClientId.randomId().toByteString())
                            .setLogData(bytes)));
        }
        return send(request.build());
    }

    /** An entry that lists the members. It may be of an earlier term than the leader's. */
    CompletableFuture<AppendEntriesReplyProto> appendMembers(
            long term, TermIndex previous, long entryTerm, String... names) {
        var members = RaftConfigurationProto.newBuilder();
        for (String name : names) {
            members.addPeers(RaftPeer.newBuilder()
                    .setId(name)
                    .setAddress(addresses.get(name))
                    .build()
                    .getRaftPeerProto());
        }
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope)
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
        }
        return send(request.addEntries(LogEntryProto.newBuilder()
                        .setTerm(entryTerm)
                        .setIndex(previous == null ? 0 : previous.getIndex() + 1)
                        .setConfigurationEntry(members))
                .build());
    }

    private CompletableFuture<AppendEntriesReplyProto> send(AppendEntriesRequestProto request) {
        var reply = new Reply<AppendEntriesReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(reply).onNext(request);
        return reply;
    }

    CompletableFuture<InstallSnapshotReplyProto> install(long term, TermIndex through, int... numbers) {
        ByteBuffer bytes = ByteBuffer.allocate(4 + 4 * numbers.length);
        bytes.asIntBuffer().put(numbers.length).put(numbers);
        var file = FileChunkProto.newBuilder()
                .setFilename("sm/snapshot." + through.getTerm() + "_" + through.getIndex())
                .setData(ByteString.copyFrom(bytes.array()))
                .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(bytes.array())))
                .setDone(true);
        var reply = new Reply<InstallSnapshotReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .installSnapshot(reply)
                .onNext(InstallSnapshotRequestProto.newBuilder()
                        .setServerRequest(envelope)
                        .setLeaderTerm(term)
                        .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                                .setRequestId(UUID.randomUUID().toString())
                                .setTermIndex(through.toProto())
                                .addFileChunks(file)
                                .setDone(true))
                        .build());
        return reply;
    }

    boolean getsPreVote(long term, TermIndex last) {
        return gets(true, term, last);
    }

    boolean getsVote(long term, TermIndex last) {
        return gets(false, term, last);
    }

    private boolean gets(boolean preVote, long term, TermIndex last) {
        return RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TestCluster.PATIENCE.toSeconds(), SECONDS)
                .requestVote(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(envelope)
                        .setPreVote(preVote)
                        .setCandidateTerm(term)
                        .setCandidateLastEntry(last.toProto())
                        .build())
                .getServerReply()
                .getSuccess();
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private static final class Reply<T> extends CompletableFuture<T> implements StreamObserver<T> {
        @Override
        public void onNext(T reply) {
            complete(reply);
        }

        @Override
        public void onError(Throwable cause) {
            completeExceptionally(cause);
        }

        @Override
        public void onCompleted() {
            completeExceptionally(new IOException("no reply"));
        }
    }
}
