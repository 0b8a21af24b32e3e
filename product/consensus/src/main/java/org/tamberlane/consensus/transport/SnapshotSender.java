package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.io.grpc.StatusException;

/** Sends a snapshot to a follower that the log no longer reaches. */
final class SnapshotSender {
    private SnapshotSender() {}

    /** Returns once the follower has it, or all that it holds. */
    static void send(SnapshotInfo snapshot, LogAppender appender, Peer peer, Runnable onProgress)
            throws IOException, InterruptedException, StatusException {
        var call = RaftServerProtocolServiceGrpc.newBlockingV2Stub(peer.main()).installSnapshot();
        peer.setTransferring(call, true);
        try {
            int chunks = 0;
            for (InstallSnapshotRequestProto chunk :
                    appender.newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
                // Ratis gives a chunk the term of the moment, so leadership is checked after it is made.
                if (!appender.isRunning() || !call.write(chunk)) {
                    throw new IOException("the snapshot broke off");
                }
                chunks++;
                onProgress.run();
            }
            for (; chunks > 0; chunks--) {
                InstallSnapshotReplyProto reply = call.read();
                InstallSnapshotResult result = reply == null ? InstallSnapshotResult.UNRECOGNIZED : reply.getResult();
                if (result != InstallSnapshotResult.SUCCESS && result != InstallSnapshotResult.ALREADY_INSTALLED) {
                    throw new IOException("the follower refused the snapshot: " + result);
                }
            }
        } finally {
            call.cancel("done", null);
            peer.setTransferring(call, false);
        }
    }
}
