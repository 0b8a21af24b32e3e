package org.tamberlane.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void clustersThatPickTheSameBlockBeforeAnyNodeListensShareNoPort() {
        List<Integer> taken = IntStream.range(0, 3)
                .parallel()
                .mapToObj(_ -> new Ports(0))
                .flatMap(ports -> IntStream.range(0, 100).mapToObj(_ -> ports.take()))
                .toList();
        assertThat(taken).hasSize(300).doesNotHaveDuplicates();
    }
}
