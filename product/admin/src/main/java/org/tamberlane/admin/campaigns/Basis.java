package org.tamberlane.admin.campaigns;

import java.util.HashSet;
import java.util.Set;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.json.NamedFields;

/**
 * What a plan relied on in the stored campaign, for the books to check at its commit. They always check the rest of a write that
 * sets it, and the rules between parts.
 *
 * @param isWhole it relied on the version, and so on everything
 * @param pinned the status and the amounts that must be as they were
 * @param kept settings that it leaves as they were, and that must still be so
 * @param refusesOvertaken nothing that it names may have been set since its fence
 */
record Basis(boolean isWhole, Set<Part> pinned, NamedFields kept, boolean refusesOvertaken) {
    static final Basis NOTHING = new Basis(false, Set.of(), NamedFields.NONE, false);
    static final Basis VERSION = new Basis(true, Set.of(), NamedFields.NONE, false);

    Basis pinning(Set<Part> parts) {
        return new Basis(isWhole, parts, kept, refusesOvertaken);
    }

    Basis keeping(NamedFields fields) {
        return new Basis(isWhole, pinned, kept.and(fields), refusesOvertaken);
    }

    Basis unlessOvertaken(Set<Part> named) {
        Set<Part> all = new HashSet<>(pinned);
        all.addAll(named);
        return new Basis(isWhole, all, kept, true);
    }
}
