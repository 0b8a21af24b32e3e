package org.tamberlane.auction.key;

import java.util.List;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Words;
import org.tamberlane.campaign.meaning.PageCopies;
import org.tamberlane.campaign.meaning.PropertyNames;

/** The names under which a site may be blocked. */
public final class Sites {
    private static final long[] COPYING_DOMAINS =
            PageCopies.DOMAINS.stream().mapToLong(Kind.PROPERTY::key).sorted().toArray();
    private static final Text[] COPYING_STARTS =
            PageCopies.HOST_STARTS.stream().map(Text::of).toArray(Text[]::new);

    private final KeySet own = new KeySet();

    /** Adds a page's host and parent domains, and those of any page that it copies. False if it hides which that is. */
    public boolean addBlockable(Text page, KeySet keys) {
        own.clear();
        if (Kind.PROPERTY.addPlainWithParents(page, own) && !mayBeCopy(page)) {
            keys.addAll(own);
            return true;
        }
        List<String> hosts = PropertyNames.hostsOfPage(Kind.untidyStart(page));
        for (int i = 0; i < hosts.size(); i++) {
            Kind.PROPERTY.addWithParents(hosts.get(i), keys);
        }
        return !hosts.contains("");
    }

    private boolean mayBeCopy(Text page) {
        int host = Kind.PROPERTY.start(page);
        long head = host < page.length() ? Words.lowerCase(page.word(host)) : 0;
        boolean found = own.containsAny(COPYING_DOMAINS, 0, COPYING_DOMAINS.length);
        for (Text start : COPYING_STARTS) {
            found |= (int) head == (int) start.word(0); // Four letters are enough to rule out nearly all.
        }
        return found;
    }
}
