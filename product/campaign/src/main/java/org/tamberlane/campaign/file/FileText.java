package org.tamberlane.campaign.file;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * The text of any file that a user imports: UTF-8, or what its byte order mark states. Bytes that are no such text become
 * {@link #UNREADABLE}, so a reader refuses them where it uses them, and passes over them with the titles and columns that it ignores.
 */
public final class FileText {
    /** Unicode keeps it out of text. The usual replacement character may be a file's own. */
    public static final char UNREADABLE = '\uFFFF';

    /** Reads on from the name of a row or line. */
    public static final String NOT_TEXT = "is not UTF-8 text; in a spreadsheet, save it as CSV UTF-8";

    private static final char MARK = '\uFEFF';

    private FileText() {}

    public static Reader of(InputStream file) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(file)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new InputStreamReader(
                bytes,
                Charset.forName(requireNonNullElse(bytes.getBOMCharsetName(), "UTF-8"))
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(UNREADABLE)));
    }

    public static boolean isUnreadable(String text) {
        return text.indexOf(UNREADABLE) >= 0;
    }

    /** Without the spaces around it, no-break ones too, and the byte order marks that start each part of a joined file. */
    public static String trimmed(String cell) {
        int from = 0;
        int to = cell.length();
        while (from < to && (isSpace(cell.charAt(from)) || cell.charAt(from) == MARK)) {
            from++;
        }
        while (from < to && isSpace(cell.charAt(to - 1))) {
            to--;
        }
        return from == to ? "" : cell.substring(from, to);
    }

    /** A cell's text. A byte order mark before its quotation marks has hidden them from the parser. */
    static String ofCell(String cell) {
        String text = trimmed(cell);
        return text.length() > 1 && cell.charAt(0) == MARK && text.startsWith("\"") && text.endsWith("\"")
                ? trimmed(text.substring(1, text.length() - 1))
                : text;
    }

    private static boolean isSpace(char each) {
        return Character.isWhitespace(each) || each == '\u00a0';
    }
}
