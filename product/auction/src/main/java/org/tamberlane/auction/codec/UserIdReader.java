package org.tamberlane.auction.codec;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Remembers where the device's id and the user stand in the body, and goes back there when a campaign needs an id. */
final class UserIdReader implements User.Ids {
    private static final int ABSENT = -1;

    /** More than any store is asked for. */
    private static final int MOST_IDS = 128;

    private final Values in;
    private final List<Text> ids = new ArrayList<>();
    private final List<Text> spare = new ArrayList<>();

    /** The value of the device's first {@code ifa}. */
    private int deviceId = ABSENT;

    private int user = ABSENT;
    private boolean missedSome;

    // Places in the exchange's list of sources.
    private int firstSource;
    private int bestSource;

    UserIdReader(Values in) {
        this.in = in;
    }

    void clear() {
        deviceId = user = ABSENT;
        missedSome = false;
    }

    /** Notes the request's field whose value is ahead. A second device takes the first one's place. */
    void note(int field) {
        if (field == Field.DEVICE) {
            deviceId = ABSENT;
        } else if (field == Field.USER) {
            user = in.position();
        }
    }

    /** Notes the device's {@code ifa}, which is ahead. */
    void noteDeviceId() {
        if (deviceId == ABSENT) {
            deviceId = in.position();
        }
    }

    @Override
    public List<Text> read(User.IdKind kind, List<String> eidSources) {
        drop(0, ids.size());
        firstSource = kind == User.IdKind.NEXT_EXTENDED ? bestSource + 1 : 0;
        bestSource = eidSources.size();
        int object = kind == User.IdKind.DEVICE ? deviceId : user;
        boolean isExtended = kind == User.IdKind.EXTENDED || kind == User.IdKind.NEXT_EXTENDED;
        if (object != ABSENT && (!isExtended || firstSource < bestSource)) {
            try {
                in.returnTo(object);
                switch (kind) {
                    case DEVICE -> readDeviceId();
                    case BUYER -> readField(Field.BUYERUID);
                    case EXTENDED, NEXT_EXTENDED -> readExtended(eidSources, true);
                    case EXCHANGES_OWN -> readField(Field.ID);
                }
            } catch (MalformedRequest _) {
                drop(0, ids.size()); // It is past the limit of effort.
                missedSome = true;
            }
        }
        return ids;
    }

    @Override
    public boolean missedSome() {
        return missedSome;
    }

    /** The first that is not empty. */
    private void readDeviceId() {
        for (int field = Field.IFA; field != Field.NONE; field = ids.isEmpty() ? in.nextField() : Field.NONE) {
            if (field == Field.IFA) {
                add(in.text());
            } else {
                in.skip();
            }
        }
    }

    private void readField(int wanted) {
        int before = ids.size();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == wanted && ids.size() == before) {
                add(in.text());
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
        int source = sources.size();
        int before = ids.size();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.SOURCE) {
                Text name = in.text();
                source = firstSource;
                while (source < sources.size() && !name.is(sources.get(source))) {
                    source++;
                }
            } else if (field == Field.UIDS) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    readField(Field.ID);
                    drop(before + MOST_IDS, ids.size());
                }
            } else {
                in.skip();
            }
        }
        if (source == sources.size() || source > bestSource) {
            drop(before, ids.size());
        } else if (source < bestSource && ids.size() > before) {
            bestSource = source;
            drop(0, before);
        }
        drop(MOST_IDS, ids.size());
    }

    private void add(Text id) {
        if (!id.isEmpty()) {
            ids.add(spare.isEmpty() ? new Text() : spare.removeLast());
            ids.getLast().copy(id);
        }
    }

    private void drop(int from, int to) {
        for (int place = to - 1; place >= from; place--) {
            spare.add(ids.remove(place));
        }
    }
}
