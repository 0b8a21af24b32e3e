package org.tamberlane.books.users;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.tamberlane.books.command.UserCommand.ErasuresCopied;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What the books know of the profiles nodes' copies of the erasures, which alone outlast a restore. */
public final class ErasureCopies {
    private final SortedSet<String> handedIn = new TreeSet<>();
    private boolean areAwaited;
    private long count;

    /** How many of the erasures, from the first, some profiles node has had on its disk. */
    public long count() {
        return count;
    }

    /** From a restore until every region has handed its copy in, the books may lack erasures. */
    public boolean areAwaited() {
        return areAwaited;
    }

    public boolean isAwaited(String region) {
        return areAwaited && !handedIn.contains(region);
    }

    public List<String> awaitedAmong(List<String> regions) {
        return regions.stream().filter(region -> !handedIn.contains(region)).toList();
    }

    /** Whether logging it would change anything. */
    public boolean isNews(ErasuresCopied copied) {
        return copied.count() > count
                || (areAwaited && (!handedIn.contains(copied.region()) || handedIn.containsAll(copied.regions())));
    }

    public void note(ErasuresCopied copied) {
        count = Math.max(count, copied.count());
        if (areAwaited) {
            handedIn.add(copied.region());
            areAwaited = !handedIn.containsAll(copied.regions());
        }
    }

    public void afterRestore() {
        handedIn.clear();
        areAwaited = true;
    }

    public void write(WireWriter out) {
        out.number(count).flag(areAwaited).list(handedIn, WireWriter::text);
    }

    public void read(WireReader in) {
        count = in.amount();
        areAwaited = in.flag();
        handedIn.addAll(in.list(WireReader::text));
    }
}
