package mapping

// pageCopy holds a page as the kernel has it, without the stores that it has yet to write back.
type pageCopy struct {
	data []byte
	// length counts the bytes that are within the file. A store to the others is ignored.
	length int
	// supplySequence and updateSequence are pageTable.sequence at the last page read and the last update.
	supplySequence, updateSequence uint64
	// isUncommitted is nil, or marks the bytes of a failed commit, whose value in the file is unknown.
	isUncommitted []bool
	// isUpdated is nil, or marks the bytes of recent updates. A writeback may have been taken before the updates, and
	// a program may have stored the former value since. Only the kernel's current page tells which has happened.
	isUpdated []bool
	// isStoring reports that the kernel may not have the bytes of the last update yet.
	isStoring bool
	// retrievalCount counts the writebacks for which the current page has yet to be retrieved.
	retrievalCount int
}

// byteRun is the bytes [startIndex, endIndex) of a page.
type byteRun struct{ startIndex, endIndex int }

// pageSource tells how the mount has got the content of a cached page.
type pageSource int

const (
	fromWriteback pageSource = iota
	fromRetrieval
)

// takeStores moves the stores in content to the copy. base equals content, and is made to differ from it in exactly those bytes.
// A retrieval decides the updated bytes, and a writeback the others. needsRetrieval reports that an updated byte differs.
func (p *pageCopy) takeStores(content, base []byte, source pageSource) (hasStores, needsRetrieval bool) {
	for index, value := range content[:p.length] {
		isUncommitted := p.isUncommitted != nil && p.isUncommitted[index]
		if value == p.data[index] && !isUncommitted {
			continue
		}
		if isUpdated := p.isUpdated != nil && p.isUpdated[index]; isUpdated != (source == fromRetrieval) {
			needsRetrieval = needsRetrieval || isUpdated
			continue
		}
		if isUncommitted {
			p.isUncommitted[index] = false
		}
		p.data[index], base[index], hasStores = value, ^value, true
	}
	return hasStores, needsRetrieval
}

// markUncommitted follows the failed commit of a result of takeStores.
func (p *pageCopy) markUncommitted(content, base []byte) {
	if p.isUncommitted == nil {
		p.isUncommitted = make([]bool, len(p.data))
	}
	for index := range content {
		p.isUncommitted[index] = p.isUncommitted[index] || content[index] != base[index]
	}
}

// applyUpdate replaces the copy with content, the file's bytes within the page, and returns the runs that the kernel needs.
// If the file ends elsewhere than before, those include the tail, in which a program may have stored beyond the end.
func (p *pageCopy) applyUpdate(content []byte) (runs []byteRun) {
	tailIndex := len(p.data)
	if len(content) != p.length {
		tailIndex = min(len(content), p.length)
	}
	for index := range p.data {
		var value byte
		if index < len(content) {
			value = content[index]
		}
		if value == p.data[index] && index < tailIndex {
			continue
		}
		if p.isUpdated == nil {
			p.isUpdated = make([]bool, len(p.data))
		}
		p.data[index], p.isUpdated[index] = value, true
		// A notification of a whole page would cache that page again if an expiry has just dropped it.
		if last := len(runs) - 1; last >= 0 && runs[last].endIndex == index && index != len(p.data)/2 {
			runs[last].endIndex++
		} else {
			runs = append(runs, byteRun{index, index + 1})
		}
	}
	p.length = len(content)
	return runs
}

// revertRuns undoes the last runs of applyUpdate, before which the copy had formerData and formerLength.
func (p *pageCopy) revertRuns(runs []byteRun, formerData []byte, formerLength int) {
	for _, run := range runs {
		copy(p.data[run.startIndex:run.endIndex], formerData[run.startIndex:])
	}
	p.length = min(p.length, formerLength)
}
