package org.tamberlane.auction.codec;

import java.util.List;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Remembers where the device and the user stand in the body, and goes back there when a campaign needs an id. */
final class UserIdReader implements User.Ids {
    private static final int ABSENT = -1;

    private final Values in;
    private final Text id = new Text();
    private final Text candidate = new Text();
    private int device = ABSENT;
    private int user = ABSENT;
    private int bestSource;

    UserIdReader(Values in) {
        this.in = in;
    }

    void clear() {
        device = user = ABSENT;
    }

    /** Notes the value ahead, if it is one of the two. */
    void note(int field) {
        if (field == Field.DEVICE) {
            device = in.position();
        } else if (field == Field.USER) {
            user = in.position();
        }
    }

    @Override
    public Text read(User.IdKind kind, List<String> eidSources) {
        id.clear();
        bestSource = eidSources.size();
        int object = kind == User.IdKind.DEVICE ? device : user;
        if (object != ABSENT && (kind != User.IdKind.EXTENDED || !eidSources.isEmpty())) {
            try {
                in.returnTo(object);
                switch (kind) {
                    case DEVICE -> readField(Field.IFA, id);
                    case BUYER -> readField(Field.BUYERUID, id);
                    case EXTENDED -> readExtended(eidSources, true);
                }
            } catch (MalformedRequest _) {
                id.clear(); // It is past the limit of effort.
            }
        }
        return id;
    }

    private void readField(int wanted, Text into) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == wanted && into.isEmpty()) {
                into.copy(in.text());
            } else {
                in.skip();
            }
        }
    }

    /** Before OpenRTB 2.6, they stood in {@code user.ext}. */
    private void readExtended(List<String> sources, boolean entersExt) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.EIDS) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    readEid(sources);
                }
            } else if (field == Field.EXT && entersExt) {
                readExtended(sources, false);
            } else {
                in.skip();
            }
        }
    }

    private void readEid(List<String> sources) {
        int source = bestSource;
        candidate.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.SOURCE) {
                Text name = in.text();
                source = 0;
                while (source < bestSource && !name.is(sources.get(source))) {
                    source++;
                }
            } else if (field == Field.UIDS) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    readField(Field.ID, candidate);
                }
            } else {
                in.skip();
            }
        }
        if (source < bestSource && !candidate.isEmpty()) {
            bestSource = source;
            id.copy(candidate);
        }
    }
}
