package org.tamberlane.auction;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.doubleclick.AdxExt;
import com.google.openrtb.OpenRtb;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * OpenRTB by Google's library and definitions, with none of our own numbers. The property {@code descriptors} can name
 * other definitions, as {@code protoc --include_imports -o} writes them.
 */
final class Protos {
    private static final List<FileDescriptor> FILES = files();
    private static final List<FieldDescriptor> EXTENSIONS =
            FILES.stream().flatMap(file -> file.getExtensions().stream()).toList();
    private static final ExtensionRegistry REGISTRY = ExtensionRegistry.newInstance();
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    static final Descriptor REQUEST = type("BidRequest");
    static final Descriptor RESPONSE = type("BidResponse");

    static {
        EXTENSIONS.forEach(field -> REGISTRY.add(field, DynamicMessage.getDefaultInstance(field.getMessageType())));
    }

    private Protos() {}

    static Message parse(Descriptor type, byte[] bytes) throws InvalidProtocolBufferException {
        return DynamicMessage.newBuilder(type).mergeFrom(bytes, REGISTRY).buildPartial();
    }

    static List<FieldDescriptor> fieldsOf(Descriptor type) {
        return Stream.concat(
                        EXTENSIONS.stream()
                                .filter(field -> field.getContainingType().equals(type)),
                        type.getFields().stream())
                .toList();
    }

    /** Leaves out what the definitions lack. */
    static Message fromJson(Descriptor type, JsonNode json) {
        var message = DynamicMessage.newBuilder(type);
        for (FieldDescriptor field : fieldsOf(type)) {
            JsonNode member = json.path(nameOf(field));
            for (JsonNode item :
                    member.isArray() || member.isMissingNode() || member.isNull() ? member : List.of(member)) {
                Object value = valueOf(field, item);
                if (value != null && field.isRepeated()) {
                    message.addRepeatedField(field, value);
                } else if (value != null) {
                    message.setField(field, value);
                }
            }
        }
        return message.buildPartial();
    }

    static JsonNode toJson(Object value) {
        return switch (value) {
            case Message message -> {
                ObjectNode object = NODES.objectNode();
                message.getAllFields().forEach((field, member) -> object.set(nameOf(field), toJson(member)));
                yield object;
            }
            case List<?> list ->
                NODES.arrayNode().addAll(list.stream().map(Protos::toJson).toList());
            case Boolean flag -> NODES.numberNode(flag ? 1 : 0);
            case EnumValueDescriptor code -> NODES.numberNode(code.getNumber());
            case Number number -> NODES.numberNode(new BigDecimal(number.toString()));
            default -> NODES.textNode(value.toString());
        };
    }

    private static Object valueOf(FieldDescriptor field, JsonNode item) {
        return switch (field.getJavaType()) {
            case MESSAGE -> item.isObject() ? fromJson(field.getMessageType(), item) : null;
            case INT -> item.asInt();
            case LONG -> item.asLong();
            case DOUBLE -> item.asDouble();
            case FLOAT -> item.floatValue();
            case BOOLEAN -> item.asInt() != 0;
            case ENUM -> field.getEnumType().findValueByNumber(item.asInt());
            case STRING, BYTE_STRING -> item.isObject() ? item.toString() : item.asText();
        };
    }

    private static String nameOf(FieldDescriptor field) {
        return field.isExtension() ? "ext" : field.getName();
    }

    private static Descriptor type(String name) {
        return FILES.stream()
                .map(file -> file.findMessageTypeByName(name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }

    private static List<FileDescriptor> files() {
        String path = System.getProperty("descriptors");
        if (path == null) {
            return List.of(OpenRtb.getDescriptor(), AdxExt.getDescriptor());
        }
        List<FileDescriptor> files = new ArrayList<>();
        try {
            for (var file : FileDescriptorSet.parseFrom(Files.readAllBytes(Path.of(path)))
                    .getFileList()) {
                files.add(FileDescriptor.buildFrom(file, files.toArray(FileDescriptor[]::new)));
            }
        } catch (IOException | Descriptors.DescriptorValidationException e) {
            throw new AssertionError(e);
        }
        return files;
    }
}
