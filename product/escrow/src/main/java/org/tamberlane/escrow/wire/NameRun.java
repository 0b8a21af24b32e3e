package org.tamberlane.escrow.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Texts that recur, such as creatives' ids. Each is spelled once and numbered after that, so it is read back as one
 * object. An instance either writes or reads, from the start of one run.
 */
public final class NameRun {
    /** A longer one is spelled each time, so that a few bytes can't stand for much text. */
    private static final int LONGEST_NUMBERED = 100;

    private static final int SPELLED = 0;

    private final Map<String, Integer> numberByName = new HashMap<>();
    private final List<String> names = new ArrayList<>();

    public void write(WireWriter out, String name) {
        Integer number = numberByName.get(name);
        if (number != null) {
            out.number(number);
            return;
        }
        out.number(SPELLED).text(name);
        if (name.length() <= LONGEST_NUMBERED) {
            numberByName.put(name, numberByName.size() + 1);
        }
    }

    public String read(WireReader in) {
        int number = in.index();
        if (number > names.size()) {
            throw new MalformedException("no name has the number " + number);
        }
        if (number != SPELLED) {
            return names.get(number - 1);
        }
        String name = in.text();
        if (name.length() <= LONGEST_NUMBERED) {
            names.add(name);
        }
        return name;
    }
}
