package org.tamberlane.status;

import java.util.List;
import org.tamberlane.command.Build;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.Node;
import org.tamberlane.node.Readiness;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.Role;

/**
 * One node's last second.
 *
 * @param problems why it is not ready; empty if it is
 * @param newestFormat the newest {@link Format} that its build knows
 * @param version empty if its build is too old to say
 */
public record NodeReport(
        String name,
        Role role,
        String region,
        List<String> problems,
        Traffic traffic,
        int newestFormat,
        String version,
        Heap heap) {
    public static final String REGION_IS_DRAINED = "its region is drained";

    /** Of a node of this build. */
    public NodeReport(String name, Role role, String region, List<String> problems, Traffic traffic) {
        this(
                name,
                role,
                region,
                problems.stream().map(StatusLimits::shortened).toList(),
                traffic,
                Format.NEWEST,
                Build.VERSION,
                Heap.UNKNOWN);
    }

    public static NodeReport of(Node<?> node, Traffic traffic) {
        NodeConfig self = node.self();
        return new NodeReport(
                self.name(), self.role(), self.region(), node.readiness().problems(), traffic);
    }

    /** Whether a problem is only what an operator has asked for. */
    public static boolean isPlanned(String problem) {
        return problem.endsWith(REGION_IS_DRAINED);
    }

    /** Whether it has been told to stop. */
    public boolean isLeaving() {
        return problems.stream().anyMatch(problem -> problem.endsWith(": " + Readiness.DRAINING));
    }

    public NodeReport withHeap(Heap own) {
        return new NodeReport(name, role, region, problems, traffic, newestFormat, version, own);
    }

    void write(WireWriter out) {
        out.text(name).choice(role).text(region).list(problems, WireWriter::text);
        out.record(traffic, (item, each) -> each.write(item))
                .number(newestFormat)
                .text(version);
        heap.write(out);
    }

    static NodeReport read(WireReader in) {
        return new NodeReport(
                in.text(),
                in.choice(Role.values()),
                in.text(),
                in.list(WireReader::text),
                in.record(Traffic::read),
                in.index(),
                in.more() ? in.text() : "",
                Heap.read(in));
    }
}
