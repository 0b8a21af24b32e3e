package org.tamberlane.escrow.message;

import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Which value each signing key's id stands for. */
public record KeyPins(Map<String, String> fingerprintsById) {
    public static final KeyPins NONE = new KeyPins(Map.of());

    /** The ids of the next, each with the value that it had here, if it had one. */
    public KeyPins keptIn(KeyPins next) {
        var kept = new TreeMap<>(next.fingerprintsById);
        kept.replaceAll(fingerprintsById::getOrDefault);
        return new KeyPins(kept);
    }

    public boolean allows(String id, String fingerprint) {
        return fingerprintsById.getOrDefault(id, fingerprint).equals(fingerprint);
    }

    public void write(WireWriter out) {
        out.records(
                new TreeMap<>(fingerprintsById).entrySet(),
                (item, pin) -> item.text(pin.getKey()).text(pin.getValue()));
    }

    /** None, if the record has ended. */
    public static KeyPins read(WireReader in) {
        var pins = new TreeMap<String, String>();
        for (int left = in.more() ? in.index() : 0; left > 0; left--) {
            in.recordInto(pin -> pins.put(pin.text(), pin.text()));
        }
        return new KeyPins(pins);
    }
}
