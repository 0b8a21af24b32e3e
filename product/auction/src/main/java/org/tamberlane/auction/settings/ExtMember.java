package org.tamberlane.auction.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HexFormat;
import java.util.List;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.json.Json;

/**
 * One member of a bid's {@code ext}, which is put together from the exchange's, the creative's and the bid's own.
 *
 * @param json its name and its value
 */
public record ExtMember(long nameKey, byte[] json) {
    /** Of a JSON object, or of empty text. */
    public static List<ExtMember> allOf(String ext) {
        return ext.isEmpty()
                ? List.of()
                : Json.parse(ext, "ext")
                        .propertyStream()
                        .map(member -> new ExtMember(
                                keyOf(member.getKey()),
                                (TextNode.valueOf(member.getKey()) + ":" + member.getValue()).getBytes(UTF_8)))
                        .toList();
    }

    /** Of the name's exact bytes, where other keys leave out spaces and compose accents. A blank name has one too. */
    public static long keyOf(String name) {
        return Kind.EXT_NAME.key("0x" + HexFormat.of().formatHex(name.getBytes(UTF_8)));
    }
}
