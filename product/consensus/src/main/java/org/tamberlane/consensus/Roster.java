package org.tamberlane.consensus;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.tamberlane.consensus.transport.GuardedTransport;
import org.tamberlane.consensus.transport.Prober;

/** The other nodes that a replica knows, whether or not they vote, each with its {@link Prober}. Safe for any thread. */
final class Roster implements AutoCloseable {
    private record Known(String address, Prober prober) {}

    private final String self;
    private final GuardedTransport transport;
    private final Map<String, Known> knownByName = new ConcurrentSkipListMap<>();

    Roster(String self, GuardedTransport transport) {
        this.self = self;
        this.transport = transport;
    }

    /** Takes up a list of addresses. A member keeps the one that it had, even if it is no longer listed. */
    synchronized void follow(Map<String, String> addressByName, Predicate<String> isMember) {
        knownByName.forEach((name, known) -> {
            if (!known.address.equals(addressByName.get(name)) && !isMember.test(name)) {
                knownByName.remove(name);
                known.prober.close();
                transport.forget(name);
            }
        });
        addressByName.forEach((name, address) -> {
            if (!name.equals(self) && !knownByName.containsKey(name)) {
                if (!isMember.test(name)) {
                    // An old entry of the log may have named it, at another address.
                    transport.forget(name);
                }
                knownByName.put(name, new Known(address, transport.probe(name, address)));
            }
        });
    }

    Optional<Prober> prober(String name) {
        return Optional.ofNullable(knownByName.get(name)).map(Known::prober);
    }

    List<Prober> probers() {
        return knownByName.values().stream().map(Known::prober).toList();
    }

    Optional<String> address(String name) {
        return Optional.ofNullable(knownByName.get(name)).map(Known::address);
    }

    List<String> reachable() {
        return namesWhere(Prober::isReachable);
    }

    List<String> namesWhere(Predicate<Prober> test) {
        return knownByName.entrySet().stream()
                .filter(peer -> test.test(peer.getValue().prober))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public synchronized void close() {
        knownByName.values().forEach(known -> known.prober.close());
    }
}
