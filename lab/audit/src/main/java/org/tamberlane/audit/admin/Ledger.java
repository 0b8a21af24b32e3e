package org.tamberlane.audit.admin;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;

/** The books that an audit compares with the exchange's record. */
public interface Ledger {
    List<Spend> spend(LocalDate from, LocalDate to) throws IOException;

    List<FleetNode> nodes() throws IOException;

    void forEachWin(Consumer<WinLine> reader) throws IOException;

    /** It is asked only if the record has clicks. */
    default void forEachEvent(Consumer<EventLine> reader) throws IOException {}
}
