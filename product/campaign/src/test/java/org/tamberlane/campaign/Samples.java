package org.tamberlane.campaign;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.tamberlane.campaign.json.Json;

final class Samples {
    private Samples() {}

    static ObjectNode everyField() {
        try (InputStream in = Samples.class.getResourceAsStream("every-field.json")) {
            return (ObjectNode) Json.MAPPER.readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
