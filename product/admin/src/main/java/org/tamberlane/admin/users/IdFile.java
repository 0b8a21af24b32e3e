package org.tamberlane.admin.users;

import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.campaign.file.FileText;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.meaning.Damage;
import org.tamberlane.escrow.token.UserHasher;

/** Reads a list of users' ids, one a line, as editors and spreadsheets save it. No error quotes an id, since errors get logged. */
final class IdFile {
    static final int MOST_IDS = 20_000_000;

    private static final int LONGEST_LINE = 1_024;
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;");
    private static final Pattern HEADING = Pattern.compile(
            "(?i)((user|device|mobile|advertising|ad|buyer|cookie|customer|visitor)[ ._-]?)*(u?ids?|ifas?|idfas?|[ag]aids?|maids?)");

    /** More that an export of no rows may hold: a column's name, or SQL's null. It could be an id, so it is not passed over. */
    private static final Pattern MAY_BE_HEADING = Pattern.compile(
            "(?i)[a-z._-]*(?:(?<![a-z])(?:[gu]?u?ids?|identifiers?|ifas?|idf[av]s?|[agmo]aids?|rida|hash(?:es)?|e?mails?)(?![a-z])"
                    + "|(?-i:[a-z]I[dD]s?))(?:[._-](?:[a-z]+|md5|sha\\d{1,3}))*|_c\\d|_?col(?:umn)?_?\\d?|f\\d_|\\\\N");

    /**
     * A first line like this is a heading too, if it stands above so many ids and all of them are numbers or UUIDs. A longer
     * run of letters is more often a cookie.
     */
    private static final Pattern WORDS = Pattern.compile("(?:\\p{L}{1,15}+(?:[ ._-]++|$))++");

    private static final int LEAST_UNDER_HEADING = 10;
    private static final Pattern HEX = Pattern.compile("[\\p{XDigit}-]+");

    /** A Markdown fence or emphasis, a closing tag, or bare brackets such as those of a JSON array. */
    private static final Pattern MARKUP = Pattern.compile("(?:`|~~~|</).*|\\*\\*.+\\*\\*|<.*</\\w+>|[\\[\\]{}]+");

    /** What the uploader says that its ids are. */
    enum IdType {
        DEVICE,
        USER
    }

    /**
     * @param users their hashes, sorted and each once. Ids that name nobody are left out
     * @param seemsEmpty it has none, or only what may be a heading
     */
    record Ids(LongArrayList users, boolean seemsEmpty) {}

    private record Line(long number, String id) {}

    private final UserHasher hasher;
    private final @Nullable IdType type;
    private final int mostIds;
    private final LongArrayList users = new LongArrayList();
    private long lines;
    private boolean hasHadText;
    private boolean seemsEmpty = true;

    /** The first line, for as long as it may turn out to be a heading. */
    private @Nullable Line doubted;

    private IdFile(UserHasher hasher, @Nullable IdType type, int mostIds) {
        this.hasher = hasher;
        this.type = type;
        this.mostIds = mostIds;
    }

    static void requireText(Call call) {
        if (call.contentType().contains("json") || call.contentType().startsWith("multipart/")) {
            throw new Problem(Problem.Status.UNSUPPORTED_TYPE, "send one id a line, as text/plain")
                    .about("Content-Type");
        }
    }

    static Ids read(InputStream body, UserHasher hasher, @Nullable IdType type, int mostIds) throws IOException {
        var file = new IdFile(hasher, type, mostIds);
        Reader text = FileText.of(body);
        var line = new StringBuilder();
        var chars = new char[1 << 13];
        char last = 0;
        for (int count; (count = text.read(chars)) > 0; ) {
            for (int i = 0; i < count; last = chars[i++]) {
                if (chars[i] == '\r' || (chars[i] == '\n' && last != '\r')) {
                    file.add(line.toString());
                    line.setLength(0);
                } else if (chars[i] != '\n' && line.append(chars[i]).length() > LONGEST_LINE) {
                    file.lines++;
                    throw file.tooLong();
                }
            }
        }
        file.add(line.toString());
        if (file.users.size() < LEAST_UNDER_HEADING) {
            file.takeDoubted();
        }
        return new Ids(file.sorted(), file.seemsEmpty);
    }

    private void add(String line) {
        lines++;
        String id = withoutEmptyCells(FileText.trimmed(line));
        if (id.length() >= 2 && "\"'".indexOf(id.charAt(0)) >= 0 && id.charAt(id.length() - 1) == id.charAt(0)) {
            id = id.substring(1, id.length() - 1).replace("\"\"", "\"").strip();
        }
        boolean isMarked = FormulaGuard.isMarked(id);
        id = isMarked ? FormulaGuard.remove(id) : requirePlain(id);
        if (id.isEmpty()) {
            return;
        }
        boolean isFirst = !hasHadText;
        hasHadText = true;
        if (isFirst && HEADING.matcher(id).matches()) {
            return;
        }
        if (isFirst
                && !isMarked
                && WORDS.matcher(id).matches()
                && !HEX.matcher(id).matches()) {
            doubted = new Line(lines, id);
        } else if (take(id, isMarked) && doubted != null && !HEX.matcher(id).matches()) {
            takeDoubted();
        }
    }

    /** A spreadsheet saves them for columns that were once used. Its line that names the separator has none. */
    private static String withoutEmptyCells(String line) {
        return line.startsWith("sep=") ? line : SEPARATORS.trimTrailingFrom(line);
    }

    private void takeDoubted() {
        Line first = doubted;
        if (first != null) {
            doubted = null;
            long reached = lines;
            lines = first.number; // A refusal names its line.
            var _ = take(first.id, false);
            lines = reached;
        }
    }

    /** Returns false if it names nobody. */
    private boolean take(String id, boolean isMarked) {
        if (id.length() > UserHasher.MOST_ID_BYTES) {
            throw tooLong();
        }
        for (int i = 0; i < id.length(); i++) {
            char each = id.charAt(i);
            if (each <= ' ' || each > '~' || each == ',' || each == ';' || each == '"') {
                throw refusal(
                        Problem.Status.BAD_REQUEST,
                        FileText.isUnreadable(id)
                                ? FileText.NOT_TEXT
                                : "is not one id: it has a space, comma, semicolon or quote, or a character that is not printable ASCII");
            }
        }
        long user = type == IdType.DEVICE ? hasher.hashOfDevice(id) : hasher.hash(id);
        if (type == null && hasher.wasCaseInDoubt()) {
            throw refusal(
                            Problem.Status.BAD_REQUEST,
                            "has a capital letter and is no UUID or hex number, so add id_type=device if letter case is to be "
                                    + "ignored, or id_type=user if it matters (--id-type in a command)")
                    .about("id_type");
        }
        if (user == UserHasher.NO_USER) {
            return false;
        }
        seemsEmpty = seemsEmpty && !isMarked && MAY_BE_HEADING.matcher(id).matches();
        users.add(user);
        if (users.size() > mostIds) {
            throw refusal(Problem.Status.TOO_LARGE, "is past the limit of %,d ids in a list".formatted(mostIds));
        }
        return true;
    }

    /** Refuses what is far more often a damaged id, or a row, than an id. */
    private String requirePlain(String id) {
        if (id.indexOf('|') >= 0) {
            throw doubt("has a vertical bar, as between columns");
        }
        if (id.startsWith("'")) {
            throw doubt("starts with an apostrophe, as a spreadsheet's mark for text does");
        }
        if (id.startsWith("=")) {
            throw doubt("is a spreadsheet's formula");
        }
        if (!id.isEmpty()
                && !Character.isLetterOrDigit(id.charAt(0))
                && MARKUP.matcher(id).matches()) {
            throw doubt("is markup, such as a Markdown fence or a bracket of JSON");
        }
        String damage = Damage.ofId(id);
        if (damage != null) {
            throw refusal(Problem.Status.BAD_REQUEST, damage + ", or write =\"ID\" if it is meant");
        }
        return id;
    }

    private Problem doubt(String reason) {
        return refusal(
                Problem.Status.BAD_REQUEST, reason + "; export one column as text, or write =\"ID\" if it is meant");
    }

    private LongArrayList sorted() {
        long[] all = users.elements();
        Arrays.sort(all, 0, users.size());
        int distinct = 0;
        for (int i = 0; i < users.size(); i++) {
            if (distinct == 0 || all[i] != all[distinct - 1]) {
                all[distinct++] = all[i];
            }
        }
        users.size(distinct);
        return users;
    }

    private Problem tooLong() {
        return refusal(Problem.Status.BAD_REQUEST, "is longer than " + UserHasher.MOST_ID_BYTES + " characters");
    }

    private Problem refusal(Problem.Status status, String reason) {
        return new Problem(status, "line " + lines + " " + reason + "; nothing was changed").with("line", lines);
    }
}
