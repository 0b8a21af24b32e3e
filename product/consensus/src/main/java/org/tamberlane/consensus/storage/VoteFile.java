package org.tamberlane.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/** Ratis's file with the term and the vote. Ratis's own writer puts an empty file in its place when the disk is full. */
record VoteFile(Path file) {
    private static final String TERM = "term";
    private static final String VOTED_FOR = "votedFor";

    boolean exists() throws IOException {
        return Lookups.exists(file);
    }

    boolean isSound() throws IOException {
        var fields = new Properties();
        try {
            fields.load(new StringReader(new String(Lookups.read(file).orElse(new byte[0]), UTF_8)));
        } catch (IllegalArgumentException _) {
            return false;
        }
        return fields.getProperty(TERM, "").matches("[0-9]{1,18}") && fields.containsKey(VOTED_FOR);
    }

    void write(RaftStorageMetadata vote) throws IOException {
        var fields = new Properties();
        fields.setProperty(TERM, Long.toString(vote.getTerm()));
        fields.setProperty(VOTED_FOR, vote.getVotedFor().toString());
        var text = new StringWriter();
        fields.store(text, "");
        Durable.replace(
                file,
                file.resolveSibling(file.getFileName() + ".tmp"),
                text.toString().getBytes(UTF_8));
    }

    void writeWithoutVote(long term) throws IOException {
        write(RaftStorageMetadata.valueOf(term, null));
    }
}
