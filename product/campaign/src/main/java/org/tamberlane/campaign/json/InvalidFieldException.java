package org.tamberlane.campaign.json;

/** A value that a user gave is not valid. */
public sealed class InvalidFieldException extends IllegalArgumentException permits UnclearVerdictException {
    private final String field;
    private final String reason;

    /**
     * Names the fault.
     *
     * @param field a path such as {@code creatives[0].sizes[1]}; empty for the whole document
     * @param reason reads on from the field's name, as in "is required"
     */
    public InvalidFieldException(String field, String reason) {
        super(field.isEmpty() ? reason : field + " " + reason);
        this.field = field;
        this.reason = reason;
    }

    public String field() {
        return field;
    }

    public String reason() {
        return reason;
    }
}
