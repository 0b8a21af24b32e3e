package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.Text;

/**
 * A field of a message.
 *
 * @param field the {@link Field} of that name, if any reader acts on it
 * @param shape that of its value, which is empty unless that is a message
 */
record Member(Text name, int number, int field, boolean repeated, ValueType type, Shape shape) {
    /** The IAB has given these numbers up, so an exchange may have put data of its own there. */
    boolean mayBeForeign() {
        return field == Field.EXT && number >= 201 && number <= 208;
    }

    enum ValueType {
        INT(ProtobufWire.VARINT),
        DOUBLE(ProtobufWire.EIGHT_BYTES),
        TEXT(ProtobufWire.DELIMITED),
        MESSAGE(ProtobufWire.DELIMITED);

        final int wireType;

        ValueType(int wireType) {
            this.wireType = wireType;
        }
    }
}
