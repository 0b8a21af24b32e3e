package org.tamberlane.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.SigningKey;
import org.tamberlane.node.config.StoreConfig;

/** Reads the fleet file again when it or one of its secrets changes. A bad edit leaves the last good one in force. */
final class ConfigWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigWatch.class);

    private final Path file;
    private final Role role;
    private final List<Consumer<FleetConfig>> listeners = new CopyOnWriteArrayList<>();
    private volatile FleetConfig current;
    private volatile String refusal = "";
    private List<ByteBuffer> seenContents = List.of();

    ConfigWatch(Path file, FleetConfig first, Role role) {
        this.file = file;
        this.role = role;
        this.current = first;
        first.secretsOf(role).forEach(Secret::text);
        first.requireUserKey(role);
    }

    FleetConfig current() {
        return current;
    }

    boolean isRefused() {
        return !refusal.isEmpty();
    }

    void onReload(Consumer<FleetConfig> listener) {
        listeners.add(listener);
    }

    /** A refused file is tried at every poll, since what it lacked may be a secret that has now arrived. */
    void poll() {
        List<ByteBuffer> contents = contents();
        if (contents.equals(seenContents) && !isRefused()) {
            return;
        }
        seenContents = contents;
        try {
            FleetConfig next = FleetConfig.read(file);
            next.secretsOf(role).forEach(Secret::text);
            next.requireUserKey(role);
            requireCompatible(next);
            if (!next.equals(current)) {
                listeners.forEach(listener -> listener.accept(next));
                current = next;
                LOG.info("Reloaded {}", file);
            }
            refusal = "";
        } catch (RuntimeException e) {
            String reason = e instanceof UserError ? String.valueOf(e.getMessage()) : e.toString();
            if (!reason.equals(refusal)) {
                LOG.error("Keeping the previous configuration: {}", reason);
            }
            refusal = reason;
        }
    }

    private void requireCompatible(FleetConfig next) {
        if (next.shards() != current.shards()) {
            throw new UserError("shards cannot change in a running fleet");
        }
        if (role != Role.BIDDER) {
            return;
        }
        for (SigningKey before : current.signing().keys()) {
            for (SigningKey after : next.signing().keys()) {
                if (before.id() == after.id()
                        && !before.secret().matches(after.secret().text())) {
                    throw new UserError(after.secret().setting()
                            + ": a new value would refuse the wins of earlier bids; add it under a new id");
                }
            }
        }
    }

    /** Dates and lengths would miss a file that is shipped with a fixed date. */
    private List<ByteBuffer> contents() {
        return Stream.of(
                        Stream.of(file, current.signing().fingerprints().file()),
                        current.secretsOf(role).stream().map(Secret::file),
                        current.regions().stream()
                                .flatMap(region -> Stream.ofNullable(region.profileStore()))
                                .flatMap(StoreConfig::passwordFiles))
                .flatMap(files -> files)
                .map(ConfigWatch::contentOf)
                .toList();
    }

    static ByteBuffer contentOf(Path file) {
        try {
            return ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (IOException _) {
            return ByteBuffer.allocate(0);
        }
    }
}
