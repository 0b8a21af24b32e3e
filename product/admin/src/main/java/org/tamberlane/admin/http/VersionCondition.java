package org.tamberlane.admin.http;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;

/** A write's {@code If-Match} and {@code If-None-Match}, as a test of the stored version. */
public record VersionCondition(
        @Nullable String ifMatch, @Nullable String ifNoneMatch) {
    public static final VersionCondition NONE = new VersionCondition(null, null);

    /** @param version {@link CampaignWrite#ABSENT} if nothing is stored */
    public boolean allows(long version) {
        return (ifMatch == null || matches(ifMatch, version))
                && (ifNoneMatch == null || !matches(ifNoneMatch, version));
    }

    /** Whether its sender has read exactly this version. */
    public boolean names(long version) {
        return allows(version) && !allows(version + 1);
    }

    /** Whether a change of what is stored can turn it false. {@code If-Match: *} only asks that something is stored. */
    public boolean mindsChanges() {
        return ifNoneMatch != null || (ifMatch != null && tags(ifMatch).noneMatch("*"::equals));
    }

    /**
     * The version for a command to name, given the stored one. A write that must fail names one that nothing has, and still
     * goes to the books, which may know it for a repeat or find that it changes nothing.
     */
    public long basedOn(long stored) {
        return equals(NONE) ? CampaignWrite.ANY_VERSION : allows(stored) ? stored : Long.MAX_VALUE;
    }

    /** @param subject such as "the campaign" */
    public static Problem stale(String subject, long version) {
        String detail = version == CampaignWrite.ABSENT
                ? "version cannot match, as " + subject + " does not exist"
                : "version is stale: " + subject + " is now at version " + version
                        + "; read it again and redo the edit";
        return new Problem(Problem.Status.STALE, detail).about("version").with("current_version", version);
    }

    private static boolean matches(String header, long version) {
        return version != CampaignWrite.ABSENT
                && tags(header).anyMatch(tag -> tag.equals("*") || tag.equals(Long.toString(version)));
    }

    /** Tags match with or without quotation marks, and with the weak mark that a compressing proxy adds. */
    private static Stream<String> tags(String header) {
        return Stream.of(header.split(",")).map(tag -> tag.replaceAll("W/|[\"\\s]", ""));
    }
}
