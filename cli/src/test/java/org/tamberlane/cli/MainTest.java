package org.tamberlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
    @Test
    void outputThatCouldNotBeWrittenIsAFailure() {
        var closed = new PrintWriter(new StringWriter());
        closed.close();
        var errors = new StringWriter();

        assertThat(Main.commandLine()
                        .setOut(closed)
                        .setErr(new PrintWriter(errors))
                        .execute("--version"))
                .isOne();
        assertThat(errors.toString()).contains("could not write all of the output");
    }

    @Test
    void anArgumentThatTheLocaleGarbledIsRefused() {
        assertThat(run("spend --advertiser M\uFFFD\uFFFDller")).startsWith("1 ").contains("LC_ALL");
    }

    @Test
    void anEmptyFilterIsNotTakenForNone() {
        assertThat(run("spend --advertiser= --url http://127.0.0.1:1 --token 0123456789abcdef"))
                .startsWith("1 ")
                .contains("advertiser must not be empty");
    }

    @Test
    void everyCommandHasHelp() {
        List<String> commands = namesUnder(Main.commandLine()).toList();

        assertThat(commands).contains("tamberlane cluster up", "tamberlane ledger init", "tamberlane demo");
        for (String command : commands) {
            String line = (command + " --help").substring("tamberlane ".length());
            assertThat(run(line)).startsWith("0 Usage: " + command);
        }
    }

    @Test
    void helpIsAlsoACommand() {
        assertThat(run("help")).isEqualTo(run("--help"));
        assertThat(run("help spend")).isEqualTo(run("spend --help"));
    }

    @Test
    void aUsersErrorIsOneLine() {
        assertThat(run("config check absent.yaml")).isEqualTo("1 tamberlane: there is no file absent.yaml\n");
    }

    @Test
    void anUnreadableCommandLineNamesItsFault() {
        assertThat(run("cluster up --win-window 5")).startsWith("2 ").contains("--win-window", "not a duration");
        assertThat(run("clster")).startsWith("2 ").contains("tamberlane cluster");
    }

    private static Stream<String> namesUnder(CommandLine command) {
        return Stream.concat(
                Stream.of(command.getCommandSpec().qualifiedName()),
                command.getSubcommands().values().stream().flatMap(MainTest::namesUnder));
    }

    private static String run(String line) {
        String[] arguments = line.split(" ");
        StringWriter text = new StringWriter();
        int status = Main.commandLine(arguments)
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text))
                .execute(arguments);
        return status + " " + text;
    }
}
